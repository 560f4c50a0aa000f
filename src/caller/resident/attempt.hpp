// One try of a loop over the program's copies.
#pragma once

#include "caller/resident/copy.hpp"
#include "caller/resident/hands.hpp"

namespace tarn::resident {

class Attempt {
 public:
  Attempt() = default;
  Attempt(const Attempt&) = delete;
  virtual ~Attempt() = default;

  // Runs the bodies, and stops the hands if it can't go on. It changes nothing in a copy but its
  // draft, and the states of blocks that it reads. It may be called again.
  virtual void run(const Copies& copies, Hands& hands, bool in_parallel) = 0;
  // After a run that was not stopped, once its blocks have become known. If it throws, the copies
  // are of no further use.
  virtual void apply(const Copies& copies, Hands& hands) = 0;
};

}  // namespace tarn::resident
