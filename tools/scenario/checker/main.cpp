#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "scenario/checker/report.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

int run_command(int argument_count, char** arguments) {
  std::string run_path;
  std::string output_path;
  unsigned thread_count = std::min(std::thread::hardware_concurrency(), 8U);
  CLI::App app("Checks the records of a scenario against the promises. Exits with 1 if there is a violation");
  app.add_option("run", run_path, "The JSON description of the run")->required();
  app.add_option("--output", output_path, "The JSON file to write")->required();
  app.add_option("--threads", thread_count, "The number of threads");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const CheckedRun checked(load_run_description(run_path), thread_count);
  std::ofstream output(output_path);
  if (!(output << make_report(checked) << '\n').flush()) throw_file_error("write", output_path);
  return checked.count_violations() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace furlong::scenario

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::scenario::run_command, argc, argv); }
