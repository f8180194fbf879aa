// A receiver on a serial port, such as a Beast on USB.
#pragma once

#include <string>

namespace wam::station::beast {

// Makes the terminal pass every byte as it is, at the receiver's speed. After a boot it would wait
// for the end of a line, and edit and echo what comes. Throws Error, which names it as `name`.
void set_up_serial_port(int descriptor, const std::string& name);

}  // namespace wam::station::beast
