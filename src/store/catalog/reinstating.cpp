// The part of Directory that ends a restore.
#include "store/catalog/directory.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

ArrayInfo reinstated(ArrayInfo array, const Reinstate::Array& wanted) {
  array.name = wanted.name;
  array.owner = wanted.owner;
  array.standing.is_tag = wanted.is_tag;
  if (!wanted.coordinates.empty()) array.attributes[kCoordinatesKey] = wanted.coordinates;
  return array;
}

}  // namespace

Status Directory::reinstate(const Reinstate& edit, const Origin& origin) {
  if (!origin.user.empty()) return fault(Code::kDenied, "only the operator's key can restore");
  std::set<std::string_view> names;
  std::uint64_t bytes = bytes_;
  for (const Reinstate::Array& wanted : edit.arrays) {
    if (Status status = check_owned(wanted.pending, origin); !status.ok()) return status;
    if (Status status = check_sound(wanted.pending); !status.ok()) return status;
    if (entries_.contains(wanted.name) || !names.insert(wanted.name).second ||
        !names.insert(wanted.pending).second)
      return fault(Code::kExists, "an array named \"{}\" exists already", wanted.name);
    const ArrayInfo& held = entries_.at(wanted.pending).array;
    bytes += weight_of(reinstated(held, wanted)) - weight_of(held);
  }
  if (bytes > kMaxCatalogBytes) {
    return fault(Code::kLimit, "the names and attributes of all arrays may take {} MiB",
                 kMaxCatalogBytes >> 20);
  }
  for (const Reinstate::Array& wanted : edit.arrays) {
    ArrayInfo array = reinstated(extract(wanted.pending), wanted);
    grants_[array.id] = {wanted.owner, wanted.shares};
    for (const std::string& name : wanted.former_names) later_.former_names.add(array.id, name);
    insert(std::move(array), origin);
  }
  return {};
}

}  // namespace tarn::catalog
