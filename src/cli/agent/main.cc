// The wam-station program: `wam station` by itself, for a station's own machine.
#include "cli/program.h"
#include "cli/station_command.h"

int main(int argc, char** argv) {
  return wam::cli::run_program("wam-station", wam::cli::describe_station_command, argc, argv);
}
