// Releases 0.4.0 and 0.5.0 left a *receipt* beside the writes of each named step. None is made now,
// but those releases' logs must be replayed as they were first applied, and their backups read.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tarn::blocks {

// Begins the names of the steps that extend arrays, which are the only ones that groups now record.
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

  // Receipts::kAcceptedLoss counts too, as it stands for steps whose records are gone.
  bool is_of_step() const { return exact.kind != Kind::kExtension && exact.kind != Kind::kJob; }
  auto operator<=>(const ReceiptKey&) const = default;
};

class Receipts {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;

  using Key = ReceiptKey;
  using Keys = std::map<ArrayId, std::set<Key>>;
  // An array got this when it was accepted after a loss.
  static constexpr Key kAcceptedLoss{1};
  // Empty for an empty name.
  static std::optional<Key> key_of(const std::string& name);

  void add(ArrayId array, Key name) { arrays_[array][name] = {}; }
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

  bool has(ArrayId array, Key name) const;
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [array, receipts] : arrays_)
      for (const auto& [key, unused] : receipts) visit(array, key);
  }

  TARN_FIELDS(arrays_)

 private:
  std::map<ArrayId, std::map<Key, std::pair<LogIndex, bool>>> arrays_;  // The pairs are unused.
};

}  // namespace tarn::blocks
