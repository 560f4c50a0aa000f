// Gives new arrays their names, along with what shows which named steps their values hold.
#pragma once

#include "caller/library/lineage.hpp"
#include "caller/library/records.hpp"

namespace tarn::library {

class NamedTry;

struct Publication {
  std::vector<std::pair<std::string, std::string>> pending_and_final;
  // They have some of those names, and are removed at the same moment.
  std::vector<Record> replaced;
  Unwritten inputs;  // All that the new arrays were computed from.
  catalog::Premises premises;
  // If it saves a named step: the try, and the pending array that is to be its mark.
  const NamedTry* step = nullptr;
  std::string mark;
  std::map<std::string, Lineage> lineages;  // By final name.
  Lineage exposed;                          // As in ReadSet.
};

// All or none. Throws Conflict if an array to be replaced has since lost its name, or grown, or if
// the inputs or premises are untrue. False if the step is skipped after all.
bool publish(const Publication& publication);

}  // namespace tarn::library
