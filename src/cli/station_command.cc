// wam station: the agent that runs beside a receiver.
#include "cli/station_command.h"

#include <limits>
#include <memory>

#include "base/error.h"
#include "cli/centre_options.h"
#include "commands.h"
#include "station/agent.h"

namespace wam::cli {
namespace {

struct Arguments {
  station::AgentOptions agent;
  std::string address;
  std::string receiver;
  std::optional<double> long_stamp_us;
  std::uint64_t spool_mb = 1000;
};

void run(Arguments arguments) {
  station::AgentOptions& options = arguments.agent;
  options.receiver = station::beast::known_receivers().at(arguments.receiver);
  if (arguments.long_stamp_us) {
    options.receiver.points.long_frame = Duration{std::llround(*arguments.long_stamp_us * 1000)};
  }
  if (options.file.empty()) {
    options.address = net::parse_endpoint(arguments.address);
  }
  options.most_spool_bytes = arguments.spool_mb * 1'000'000;
  const std::filesystem::path& first = options.clusters.front();
  const std::filesystem::path bundle = is_directory(first) ? first : absolute(first).parent_path();
  if (options.spool.empty()) {
    options.spool = bundle / "spool";
  }
  if (options.refuge.empty()) {
    options.refuge = bundle / "refuge";
  }
  std::error_code unknown;
  const auto real = [&](const auto& path) {
    return weakly_canonical(absolute(path) / "x", unknown);
  };
  if (real(options.refuge) == real(options.spool) && !unknown) {
    throw Error("--refuge must be another folder than --spool");
  }
  station::run_agent(options);
}

}  // namespace

void describe_station_command(CLI::App& command) {
  const auto arguments = std::make_shared<Arguments>();
  station::AgentOptions& options = arguments->agent;
  command.description("Pass one receiver's Beast stream to a cluster, with a spool");
  command.footer("SIGHUP makes it read its cluster files and keys again.");
  add_centres_option(command, options.clusters)->required();
  command.add_option("--id", options.station, "The station's id in stations.csv")
      ->required()
      ->check(CLI::Range(StationId{1}, std::numeric_limits<StationId>::max()).description(""));
  command
      .add_option("--receiver", arguments->receiver,
                  "The kind of receiver, which decides what its time stamps mean")
      ->required()
      ->check(CLI::IsMember(station::beast::known_receivers()));
  CLI::Option* address = command.add_option("--beast", arguments->address, "Its Beast port")
                             ->type_name("[HOST:]PORT")
                             ->default_val("127.0.0.1:30005");
  CLI::Option* file =
      command.add_option("--file", options.file, "Read this file instead, or - for standard input")
          ->excludes(address);
  command.add_option("--baud", options.serial.baud, "If that is a serial port (default: 3000000)")
      ->needs(file);
  command
      .add_flag("!--no-rts-cts", options.serial.rts_cts,
                "For a serial port that lacks those two wires")
      ->needs(file);
  command
      .add_option("--long-stamp-us", arguments->long_stamp_us,
                  "How long after its start a long Mode S frame is stamped (default: by kind)")
      ->check(CLI::Range(0.0, 1000.0));
  command.add_option("--spool", options.spool,
                     "Where receptions wait (default: spool, beside the first cluster file)");
  command.add_option("--refuge", options.refuge,
                     "Where they wait while its disk is not mounted (default: refuge, likewise)");
  command.add_option("--spool-mb", arguments->spool_mb, "Past this size the oldest are dropped")
      ->check(CLI::Range(5, 1'000'000))
      ->capture_default_str();
  command.callback([arguments] { run(*arguments); });
}

void add_station_command(CLI::App& app) {
  describe_station_command(*app.add_subcommand("station"));
}

}  // namespace wam::cli
