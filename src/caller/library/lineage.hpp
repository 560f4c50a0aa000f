// Which arrays some values came from, and so which named steps they may hold.
#pragma once

#include "caller/library/records.hpp"
#include "store/client/steps.hpp"

namespace tarn::loops {
struct KnownArray;
}

namespace tarn::library {

// An array as it was when values were read from it. Any thread may call it.
class Ancestor {
 public:
  // Without a claim, it is the array as it is whenever it is asked.
  explicit Ancestor(std::shared_ptr<const loops::KnownArray> array,
                    const Unwritten& claim = nullptr);

  const std::shared_ptr<const loops::KnownArray>& array() const { return array_; }
  bool is_fixed() const { return claim_ != nullptr; }
  bool is_later_than(const Ancestor& other) const { return number_ > other.number_; }
  Result<store::ReceiptKeys> receipts() const;

 private:
  const std::shared_ptr<const loops::KnownArray> array_;
  std::uint64_t number_ = UINT64_MAX;
  const Unwritten claim_;
  std::shared_ptr<const store::ReceiptKeys>
      kept_;  // In case the array goes, or is no longer shared.
};

// Whether an array that is made from another's values gets this receipt of it.
bool goes_with_values(const blocks::ReceiptKey& key);

struct Lineage {
  std::map<ArrayId, std::shared_ptr<const Ancestor>> ancestors;  // The latest of each array.
  // The program's own code gave some values, so they may be any that it has seen.
  bool is_incomplete = false;
  store::ReceiptKeys from_files;  // Of the exported arrays that they came from.

  void add(const Lineage& more);
  // The array, if it is open.
  void add(ArrayId array);
  // For values that have just been read, which the arrays' later steps won't reach.
  Lineage as_of_now() const;
};

}  // namespace tarn::library
