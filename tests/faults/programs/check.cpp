// fault-check RECORD: checks what fault-caller programs wrote to that folder against the promises.

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "faults/record/verdict.hpp"

namespace tarn::faults {
namespace {

int run(int argc, char** argv) {
  constexpr std::size_t kMostShown = 12;
  std::string folder;
  bool list = false;
  CLI::App app("Check what fault-caller programs recorded against the promises");
  app.add_option("record", folder)->required()->check(CLI::ExistingDirectory);
  app.add_flag("--list", list, "Also print every operation and outage");
  CLI11_PARSE(app, argc, argv);

  const Record record = read_record(folder);
  for (const Attempt& attempt : list ? record.attempts : std::vector<Attempt>{}) {
    fmt::print("#{:x} {} {}\n", attempt.number, history::describe(attempt.operation),
               attempt.error);
  }
  for (const Outage& outage : list ? record.outages : std::vector<Outage>{}) {
    fmt::print("outage ({} to {}{})\n", outage.from, outage.to,
               outage.disks_full ? ", disks full" : "");
  }
  const std::vector<std::string> violations = find_violations(record);
  fmt::print("{}", summarise(record));
  for (std::size_t k = 0; k < std::min(kMostShown, violations.size()); ++k) {
    fmt::print("VIOLATION: {}\n", violations[k]);
  }
  fmt::print("{} operations, {} settlements, {} violations\n", record.attempts.size(),
             record.settled.size(), violations.size());
  return violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace tarn::faults

int main(int argc, char** argv) { return tarn::faults::run(argc, argv); }
