// Reads an uploaded run as serial::Reader::get() does, at about half the cost.
#pragma once

#include "protocol/station_protocol.h"

namespace wam::cluster {

// Keeps the memory of `run`. Safe on any bytes.
void read_run(serial::Reader& reader, UploadedRun& run);

}  // namespace wam::cluster
