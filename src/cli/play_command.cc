// wam play: acts as every station of a file of receptions.
#include <cstdint>
#include <memory>
#include <optional>

#include "base/error.h"
#include "commands.h"
#include "radio/reception_csv.h"
#include "station/player.h"

namespace wam::cli {
namespace {

struct Arguments {
  std::filesystem::path folder;
  std::filesystem::path cluster;
  station::PlayOptions play;
  std::optional<std::int64_t> shift_ns;
  std::vector<std::size_t> share{1, 1};
  std::uint32_t patience_s = 120;
};

void run(Arguments arguments) {
  station::PlayOptions& options = arguments.play;
  if (arguments.share[0] < 1 || arguments.share[0] > arguments.share[1]) {
    throw Error("--share I/N needs I from 1 to N");
  }
  options.share = arguments.share[0] - 1;
  options.shares = arguments.share[1];
  if (arguments.shift_ns) {
    options.shift = Duration{*arguments.shift_ns};
  } else if (options.shares > 1) {
    throw Error("--share needs --shift-ns, since every share must be shifted alike");
  }
  options.patience = std::chrono::seconds(arguments.patience_s);
  const std::filesystem::path receptions = arguments.folder / "receptions.csv";
  if (std::error_code unused; std::filesystem::equivalent(receptions, options.acked, unused)) {
    throw Error("{}: is the file to play; give --acked another", receptions.string());
  }
  ReceptionReader reader(receptions);
  if (!station::play(net::read_cluster_file(arguments.cluster), options,
                     station::stations_in(arguments.folder),
                     [&reader](Reception& reception) { return reader.next(reception); })) {
    throw Error("stopped before every reception was acknowledged");
  }
}

}  // namespace

void add_play_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "play", "Act as every station: hand each reception to a cluster at its delivered_ns");
  command->add_option("DIR", arguments->folder, "The folder that holds receptions.csv")->required();
  command->add_option("--cluster", arguments->cluster, "The cluster file")->required();
  command
      ->add_option("--shift-ns", arguments->shift_ns,
                   "Add this to all times (default: whatever makes the file start now)")
      ->check(CLI::Range(-kLatestTimeNs, kLatestTimeNs));
  command->add_option("--acked", arguments->play.acked,
                      "Write each acknowledged reception to this file, with shifted times");
  command->add_flag("--connections-per-station", arguments->play.connections_per_station,
                    "Give each station connections of its own, as real agents have");
  command->add_option("--share", arguments->share, "Play only the Ith of N parts of the stations")
      ->delimiter('/')
      ->expected(2)
      ->type_name("I/N");
  command
      ->add_option("--patience", arguments->patience_s,
                   "Give up after this many seconds with no acknowledgement")
      ->capture_default_str();
  command->callback([arguments] { run(*arguments); });
}

}  // namespace wam::cli
