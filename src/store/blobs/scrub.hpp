// Reads every blob in turn, slowly, so that the store finds damage before a reader does.
#pragma once

#include <optional>

#include "store/blobs/replica.hpp"

namespace tarn::blobs {

class Scrub {
 public:
  explicit Scrub(const Replica& replica) : replica_(replica) {}

  void start() { rest(); }

 private:
  void rest();
  void check_next();

  const Replica& replica_;
  std::optional<BlobKey> last_;
  int rest_factor_ = 1;
};

}  // namespace tarn::blobs
