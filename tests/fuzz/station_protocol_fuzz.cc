// Any bytes as an upload to a gateway, as a receipt to a sender, and as a segment of a spool.
#include "cluster/ingest/admission.h"
#include "fuzz_target.h"
#include "net/test_switchboard.h"
#include "station/sender.h"
#include "station/spool.h"

namespace wam::fuzz {
namespace {

std::vector<station::Run> runs() {
  station::RunMaker maker(5);
  for (std::int64_t i = 0; i < 6; ++i) {
    maker.add(
        {{i}, net::TestSwitchboard().wall_clock(), static_cast<StationId>(1 + i % 2), -900, {7}});
  }
  return maker.take();
}

void try_upload(ByteView input) {
  const auto upload = decode_and_check<cluster::Upload>(input);
  cluster::Admission admission;
  for (const station::Run& run : upload.value_or(cluster::Upload{}).runs) {
    if (!admission.check({.stations = {{1}, {2}}}, {}, *upload, run, {})) {
      for (const Reception& reception : station::receptions_of(run)) {
        ensure(reception.arrival.ns >= 0 && reception.arrival.ns < kLatestTimeNs,
               "an admitted time is in range");
      }
    }
  }
}

void try_receipt(ByteView input) {
  if (!decode_and_check<cluster::Receipt>(input)) {
    return;
  }
  net::TestSwitchboard wires;
  std::size_t settled = 0;
  station::Sender sender(wires, {net::TestSwitchboard::members(2)},
                         [&](const station::Run& run, auto) { settled += run.receptions.size(); });
  wires.caller = &sender;
  wires.on_sent = [&](net::Line line, const Bytes&) {
    wires.reply(line, wrap(cluster::kReceiptFormat, input));
  };
  sender.add(runs());
  for (int step = 0; step < 150; ++step) {
    wires.step();
  }
  ensure(settled + sender.outbox().receptions() == 6, "a reception is settled once, or kept");
}

void try_segment(ByteView input) {
  for (const Bytes& segment :
       {Bytes(input.begin(), input.end()), wrap(station::kSpoolFormat, input)}) {
    for (const station::Run& run : station::read_segment(segment).runs) {
      ensure(!run.receptions.empty(), "a loaded run can be sent");
    }
  }
}

}  // namespace

std::vector<Bytes> seeds() {
  return {
      serial::encode(cluster::Upload{false, {1}, runs()}),
      serial::encode(cluster::Receipt{{{1, 5, 0, 3}}, {{{2, 5, 0, 3}, cluster::Refusal::kBusy}}}),
      serial::encode(runs()), pack(station::kSpoolFormat, runs())};
}

void try_input(ByteView input) {
  try_upload(input);
  try_receipt(input);
  try_segment(input);
}

}  // namespace wam::fuzz
