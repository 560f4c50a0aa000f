// Gives new arrays their names.
#pragma once

#include "caller/library/records.hpp"
#include "store/catalog/jobs.hpp"

namespace tarn::library {

struct Publication {
  std::vector<std::pair<std::string, std::string>> pending_and_final;
  // They have some of those names, and are removed at the same moment.
  std::vector<Record> replaced;
  Unwritten inputs;  // All that the new arrays were computed from.
  catalog::Premises premises;
  catalog::NamedStep step;        // If it has a name, it is saved too.
  std::set<std::string> foreign;  // The final names of those that hold an export's named steps.
  catalog::Cleared cleared;
};

// All or none. Throws Conflict if an array to be replaced has since lost its name, or grown, or if
// the inputs or premises are untrue.
void publish(const Publication& publication);

}  // namespace tarn::library
