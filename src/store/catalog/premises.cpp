#include "store/catalog/premises.hpp"

#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::catalog {

Fingerprint fingerprint_of(const ArrayInfo& array) {
  const Index length = array.layout.length();
  return storage::checksum_of(
      wire::encode_flat(std::tie(array.id, length, array.attributes)).bytes());
}

Fingerprint fingerprint_of(const std::vector<std::string>& names) {
  std::set<std::string> shown(names.begin(), names.end());
  std::erase_if(shown, is_hidden);
  return storage::checksum_of(wire::encode_flat(shown).bytes());
}

Status name_has_changed(const std::string& name) {
  return fault(Code::kConflict,
               "\"{}\" has been created, extended, relabelled, replaced, renamed or removed since "
               "it was looked up, so nothing was saved. Open it again",
               name);
}

Status array_is_gone() {
  return fault(Code::kConflict,
               "an array that was read has since been replaced or removed, so nothing was saved. "
               "Open it again");
}

Status listing_has_changed(const std::string& prefix) {
  return fault(Code::kConflict,
               "the names that start with \"{}\" have changed since they were listed, so nothing "
               "was saved. Try again",
               prefix);
}

Status Directory::check(const Premises& premises, const std::string& user) const {
  for (const auto& [name, seen] : premises.names) {
    const Result<ArrayInfo> now = open(name, user);
    if ((now.ok() ? fingerprint_of(*now) : kNoArray) != seen) return name_has_changed(name);
  }
  for (const auto& [prefix, seen] : premises.listings) {
    std::vector<std::string> names;
    for (const NamedArray* entry : starting_with(prefix))
      if (grants_.at(entry->array.id).right_of(user) != Right::none)
        names.push_back(entry->array.name);
    if (fingerprint_of(names) != seen) return listing_has_changed(prefix);
  }
  for (const ArrayId array : premises.arrays)
    if (find(array) == nullptr) return array_is_gone();
  return {};
}

}  // namespace tarn::catalog
