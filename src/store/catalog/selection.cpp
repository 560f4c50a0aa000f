#include "store/catalog/selection.hpp"

#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {

std::string_view tag_in(std::string_view name) {
  return name.substr(std::min(name.rfind('@'), name.size()));
}

Status check_untagged(std::string_view name) {
  if (tag_in(name).empty()) return {};
  return fault(
      Code::kInvalid,
      "\"{}\" has an @, and such names are for tags, which `tarn tag` makes. Choose another", name);
}

Selection::Selection(std::string_view text, bool is_a_name) : stem_(text) {
  const std::string_view tag = tag_in(text);
  const std::string_view before = text.substr(0, text.size() - tag.size());
  if (is_a_name || !before.ends_with('/') || tag.find('/') != std::string_view::npos) return;
  stem_ = before;
  tag_ = tag;
}

bool Selection::includes(std::string_view name, bool is_tag) const {
  if (!is_prefix()) return name == stem_;
  return name.starts_with(stem_) && !is_hidden(name) && (is_tag ? tag_in(name) : "") == tag_;
}

Status Selection::check_target(const std::optional<std::string>& to) const {
  if (!to || !is_prefix() || Selection(*to).is_prefix()) return {};
  return fault(Code::kInvalid, "\"{}{}\" is a prefix, so the new name must end in / too", stem_,
               tag_);
}

std::string Selection::moved(std::string_view name, bool is_tag,
                             const std::optional<std::string>& to) const {
  if (is_tag) name.remove_suffix(tag_in(name).size());
  if (!to) return std::string(name);
  if (!to->ends_with('/')) return *to;
  return *to + std::string(name.substr(is_prefix() ? stem_.size() : name.rfind('/') + 1));
}

}  // namespace tarn::catalog
