// Any messages from a publisher, through the merger and into every output format.
#include "feed/fan_out.h"
#include "feed/merger.h"
#include "feed/test_reports.h"
#include "feed/writer.h"
#include "fuzz_target.h"
#include "net/test_switchboard.h"

namespace wam::fuzz {
namespace {

using Messages = std::vector<cluster::FeedMessage>;

void check_block(std::string_view block) {
  const auto octet = [&](std::size_t i) { return static_cast<std::uint8_t>(block.at(i)); };
  ensure(block.size() <= 1400 && block.size() == octet(1) * 256U + octet(2), "a block is whole");
}

}  // namespace

std::vector<Bytes> seeds() {
  engine::Publication first = feed::test_publication({feed::test_report()});
  first.condition = {{1}, {2}, {3}, true};
  engine::Publication second{
      {2, first.tick.time + 25ms}, 82, {}, {{feed::test_report().target, 4095}}};
  first.first_seq = 81;
  first.reports[0].registers = feed::test_registers();
  const engine::Register any{{0x99, 0x44, 0x09, 0x94, 0x08, 0x38, 0x17}};
  first.adsb = {{.time = first.tick.time,
                 .position = any.bits,
                 .velocity = any,
                 .identification = any,
                 .status = any,
                 .advisory = any,
                 .target_state = any,
                 .operational_status = any}};
  const Network network{.stations = {{1, "A", {-33, -70}}, {300, "B"}}, .beacons = {{3}}};
  return {
      serial::encode(Messages{
          cluster::welcome_for({.members = net::TestSwitchboard::members(3), .network = network}),
          first, cluster::ClusterCondition{first.tick.time, true, true, {2}}, second, first,
          cluster::Unavailable{"gone", true}}),
      serial::encode(cluster::Subscribe{81})};
}

void try_input(ByteView input) {
  decode_and_check<cluster::Subscribe>(input);
  const auto messages = decode_and_check<Messages>(input);
  if (!messages) {
    return;
  }
  using enum feed::OutputFormat;
  net::TestSwitchboard wires;
  feed::FanOut outputs([&] { return wires.now(); }, feed::FanOut::Wants::kOnlyCurrent);
  for (const feed::OutputFormat format : {kJson, kCsv, kSbs, kGeoJson}) {
    outputs.add(feed::make_writer({format}, [](std::string_view) {}));
  }
  outputs.add(feed::make_writer({.format = kAsterix, .adsb_source = feed::asterix::SourceId{0, 2}},
                                check_block));
  feed::Merger merger(wires, {net::TestSwitchboard::members(3), 81}, outputs);
  wires.caller = &merger;
  wires.on_sent = [&](net::Line line, const Bytes&) {
    for (const cluster::FeedMessage& message : *messages) {
      wires.reply(line, pack(cluster::kFeedFormat, message));
    }
  };
  try {
    for (int step = 0; step < 8; ++step) {
      wires.step();
    }
  } catch (const Error&) {
    return;  // Reports are missing, or the network needs areas.
  }
  outputs.finish();
}

}  // namespace wam::fuzz
