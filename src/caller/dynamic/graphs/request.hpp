// What an interpreter or a file process asks of its worker, once it has been sent a bundle.
#pragma once

#include "tarn/array.hpp"

namespace tarn::dynamic {

// As in python/tarn/_graphs/interpreter.py. All but the first two are answered with one Index.
struct Request {
  enum class Kind : Index { kDone, kFailed, kRead, kWrite, kMeasure, kTake, kKeep };
  Kind kind = Kind::kDone;
  Index subject = 0;  // An array or a value.
  Index offset = 0;   // In the shared memory.
  Index size = 0;
  Box<kMaxRank> box;
};

}  // namespace tarn::dynamic
