// Which arrays a copy, a tag or an undeletion is of, and what they are then called.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.hpp"

namespace tarn::catalog {

// One name, or the arrays under `PREFIX/` that are not tags, or the tags `PREFIX/...@TAG` for
// `PREFIX/@TAG`.
class Selection {
 public:
  // The text must outlive it. It `is_a_name` if an array that is no tag has it, as release 0.3.0
  // allowed.
  explicit Selection(std::string_view text, bool is_a_name = false);

  bool is_prefix() const { return stem_.ends_with('/'); }
  // Every name that it selects starts with this.
  std::string_view stem() const { return stem_; }
  bool includes(std::string_view name, bool is_tag) const;
  // The name that a selected array has under `to`, without any @TAG. One array goes into a prefix
  // as a file does into a folder.
  std::string moved(std::string_view name, bool is_tag, const std::optional<std::string>& to) const;
  // kInvalid unless `to` suits it.
  Status check_target(const std::optional<std::string>& to) const;

 private:
  std::string_view stem_;
  std::string_view tag_;  // With its @.
};

// From the last @ on, or nothing.
std::string_view tag_in(std::string_view name);

// kInvalid if the name has an @.
Status check_untagged(std::string_view name);

}  // namespace tarn::catalog
