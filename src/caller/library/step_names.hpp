// Whether a named step is to be skipped, and what its name belongs to once it is saved.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "caller/loops/program.hpp"

namespace tarn::library {

// One try at a named step. All members throw if it can be neither skipped nor run.
class NamedTry {
 public:
  NamedTry(loops::Program& program, const std::string& name);

  bool is_skipped() const { return is_skipped_; }
  // Once the closure has run. Empty if the step is skipped after all.
  std::optional<store::Naming> naming_for(const std::set<ArrayId>& written) const;

 private:
  // A name that one of the recorded arrays has had since, and that is now another array's.
  std::optional<std::string> find_replacement() const;
  // Whether any that is a copy, or was undeleted, holds the writes of a step of this name.
  bool has_written_second_hand(const catalog::NamesOf::Reply& histories) const;

  loops::Program& program_;
  const std::string name_;
  const std::string what_;
  const blocks::NameRecord record_;
  bool is_skipped_ = false;
};

}  // namespace tarn::library
