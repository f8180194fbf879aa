#include "station/beast/serial_port.h"

#include <termios.h>
#include <unistd.h>
#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace wam::station::beast {

void set_up_serial_port(int descriptor, const std::string& name) {
  if (::tcgetsid(descriptor) == ::getsid(0)) {
    throw Error("{}: this is the terminal that the command runs in, not a receiver", name);
  }
  termios settings{};
  if (::tcgetattr(descriptor, &settings) == 0) {
    ::cfmakeraw(&settings);
    settings.c_iflag &= ~static_cast<tcflag_t>(IXOFF);
    settings.c_cflag |= CLOCAL | CREAD;
    // No receiver is as slow as a port starts, so a higher speed is one that the operator has set.
    if (::cfgetispeed(&settings) < B115200) {
      ::cfsetspeed(&settings, B3000000);
      settings.c_cflag |= CRTSCTS;
    }
    if (::tcsetattr(descriptor, TCSANOW, &settings) == 0) {
      return;
    }
  }
  throw Error("{}: cannot set up the serial port: {}", name,
              std::generic_category().message(errno));
}

}  // namespace wam::station::beast
