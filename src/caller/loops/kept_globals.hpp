// The globals that a loop had, as a step keeps them for a replay. What has not changed since the
// step's loop before is shared with that.
#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.hpp"

namespace tarn::loops {

class KeptGlobals {
 public:
  KeptGlobals() = default;
  KeptGlobals(const Buffer& globals, const KeptGlobals& earlier) {
    for (std::size_t at = 0; at < globals.size(); at += kPartBytes) {
      const Buffer part = globals.slice(at, std::min(kPartBytes, globals.size() - at));
      const std::size_t k = parts_.size();
      const bool is_shared = k < earlier.parts_.size() && earlier.parts_[k] == part;
      parts_.push_back(is_shared         ? earlier.parts_[k]
                       : earlier.empty() ? part
                                         : Buffer::copy_of(part.bytes()));
      own_bytes_ += sizeof part + (is_shared ? 0 : part.size());
    }
  }

  bool empty() const { return parts_.empty(); }
  std::size_t own_bytes() const { return own_bytes_; }
  Buffer whole() const {
    std::vector<std::byte> bytes;
    bytes.reserve(parts_.size() * kPartBytes);
    for (const Buffer& part : parts_)
      bytes.insert(bytes.end(), part.bytes().begin(), part.bytes().end());
    return empty() ? Buffer() : Buffer::adopt(std::move(bytes));
  }

 private:
  static constexpr std::size_t kPartBytes = std::size_t{32} << 10;

  std::vector<Buffer> parts_;
  std::size_t own_bytes_ = 0;
};

}  // namespace tarn::loops
