// A sender's copies may take several connections. One that says that more follow may then come
// after the last, and must not be left waiting for them.
#pragma once

#include <map>

#include "store/blobs/protocol.hpp"

namespace tarn::blobs {

class Overtaking {
 public:
  // What is still true of the copy's sequel, now that it has come.
  Sequel sequel_of(NodeId sender, const Copy& copy) {
    std::uint64_t& last = last_without_sequel_[sender];
    if (copy.number < last && last - copy.number < kMostOvertaken) return Sequel::kNone;
    if (copy.sequel == Sequel::kNone) last = copy.number;
    return copy.sequel;
  }

 private:
  static constexpr std::uint64_t kMostOvertaken = 4096;  // Beyond it, the sender has restarted.

  std::map<NodeId, std::uint64_t> last_without_sequel_;
};

}  // namespace tarn::blobs
