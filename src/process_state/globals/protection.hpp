// Makes a worker fault when a body writes the program's static storage, or uses what only the
// caller has.
#pragma once

#include "process_state/globals/objects.hpp"

namespace tarn::globals {

// There is one at a time, made and destroyed while no body runs.
class Protection {
 public:
  // `variables` are sorted. Unless `watch`, they stay writable. `withheld` are pages.
  Protection(std::vector<Range> variables, std::vector<Range> withheld, bool watch);
  ~Protection();
  Protection(const Protection&) = delete;
  Protection& operator=(const Protection&) = delete;

  // False if Linux refused, as it does beyond some 30,000 separate ranges.
  bool holds() const { return holds_; }

 private:
  bool holds_ = true;
};

// The present Protection's variables, less what is withheld.
std::vector<Range> readable_variables();

// For good: stops the library's threads, and makes a body that calls it fail. `why` follows its
// name in the message.
void disable(const Object& library, std::string_view why);

}  // namespace tarn::globals
