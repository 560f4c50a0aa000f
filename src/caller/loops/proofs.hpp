// The loops that are known to do nothing but read and write the same elements each time.
//
// A plan is made without any element's value. So a launch that ran wholly by plans proves that no
// value can make its loop throw, print, write a global or go elsewhere, for as long as all else
// that the plans rest on is the same.
#pragma once

#include <atomic>
#include <mutex>

#include "caller/loops/arrays.hpp"
#include "caller/loops/operation.hpp"

namespace tarn::loops {

// Longer loops gain little in a stream, where no worker can help another or stand in for it.
inline constexpr Duration kLongestStream = std::chrono::milliseconds(250);

struct Proof {
  using Digest = std::pair<std::uint64_t, std::uint64_t>;

  catalog::LayoutSpec layout;
  Digest surroundings;  // Of the globals and the ambient settings.
  worker::PlanReport::WordMask mask;
  std::vector<std::byte> state;  // With only those words, or else as it is packed.
  std::vector<Slot> arrays;

  mutable std::atomic<bool> is_of_use = true;  // This follows its latest run.
};

bool ran_by_plans(const Operation::Loop& loop, const worker::Outcome& outcome);

// Any thread may call it.
class Proofs {
 public:
  void note_run(const Operation& operation, const worker::Outcome& outcome, Duration taken,
                const Arrays& arrays);

  bool has_any(const worker::CodeAddress& kernel) const;
  // Null if the loop has none, with those globals and settings.
  std::shared_ptr<const Proof> find(const Operation& loop, const Buffer& globals,
                                    const ambient::Settings& settings, const Arrays& arrays) const;

 private:
  mutable std::mutex mutex_;
  std::map<worker::CodeAddress, std::vector<std::shared_ptr<const Proof>>> proofs_;
};

}  // namespace tarn::loops
