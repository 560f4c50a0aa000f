// The named transactions whose writes a group holds. Each group goes back by itself in an accepted
// loss, so a name's record in one says nothing of the writes in another. A receipt lies in the same
// log as its writes, and is lost exactly when they are.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::blocks {

// These begin the names of Python's steps, and of the steps that extend arrays.
inline constexpr std::string_view kPythonsPrefix = "\tpy\t";
inline constexpr std::string_view kExtensionsPrefix = "extension ";

// Stands for a private_name().
struct ReceiptKey {
  enum class Kind : std::uint8_t { kUnknown, kCpp, kPython, kExtension, kJob };

  std::uint64_t checksum = 0;
  // Without this, a key stands for every name that has the checksum.
  struct Exact {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::array<std::uint8_t, 15> digest{};
    Kind kind = Kind::kUnknown;
    TARN_FIELDS(digest, kind)

    auto operator<=>(const Exact&) const = default;
  } exact;
  TARN_FIELDS(checksum, exact)

  auto operator<=>(const ReceiptKey&) const = default;
};

class Receipts {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;

  using Key = ReceiptKey;
  using Keys = std::map<ArrayId, std::set<Key>>;
  // No step's, but it goes wherever they do. An array gets it when it is accepted after a loss, as
  // a step that is wholly lost can't be told from a new one.
  static constexpr Key kAcceptedLoss{1};
  // A Python step's mark gets this if its results' places are restored as they were before it.
  static constexpr Key kUndone{2};
  // Or this, if a restore can't tell whether it has taken the step back.
  static constexpr Key kPerhapsUndone{3};
  // And this while a restore that would change those has yet to end.
  static constexpr Key kBeingRestored{4};
  // Empty for an empty name.
  static std::optional<Key> key_of(const std::string& name);
  // Programs that begin with the same named step are one *job*. Its badge goes on the marks of its
  // Python steps, and on the arrays that its C++ steps write.
  static Key badge_of(const std::string& first_step);
  // What it leaves on an array that it changes under this name, outside its named steps.
  static Key trace_of(Key badge, const std::string& array);
  // The badge, if the key is a badge or a trace.
  static std::optional<Key> job_of(Key key);

  void add(ArrayId array, Key name, LogIndex index) { arrays_[array][name] = {index}; }
  // Some block of the array has gone back to what it was at `index`.
  void spoil_after(ArrayId array, LogIndex index);
  void erase(ArrayId array, Key name) {
    if (arrays_.contains(array)) arrays_.at(array).erase(name);
  }
  void drop(ArrayId array) { arrays_.erase(array); }
  void copy(ArrayId original, ArrayId clone) {
    if (arrays_.contains(original)) arrays_[clone] = arrays_.at(original);
  }
  void hand_on(ArrayId array, ArrayId heir) {
    if (const auto kept = arrays_.extract(array)) arrays_[heir] = std::move(kept.mapped());
  }

  // Empty if there is no receipt, and otherwise whether its writes are all there.
  std::optional<bool> find(ArrayId array, Key name) const;
  // Whether any array has one.
  bool contains(Key name) const;
  std::vector<Key> keys_of(ArrayId array, LogIndex at) const;
  Keys keys_at(const std::function<LogIndex(ArrayId)>& index_for) const;

  TARN_FIELDS(arrays_)

 private:
  struct Receipt {
    LogIndex index = 0;
    bool is_whole = true;
    TARN_FIELDS(index, is_whole)
  };

  std::map<ArrayId, std::map<Key, Receipt>> arrays_;
};

}  // namespace tarn::blocks
