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

Status have_expired() {
  return fault(Code::kNotFound,
               "its unfinished arrays have expired, or another restore has removed them");
}

}  // namespace

Status Directory::reinstate(const Reinstate& edit, const Origin& origin) {
  if (!origin.user.empty()) return fault(Code::kDenied, "only the operator's key can restore");
  std::vector<Reinstate::Array> arrays = edit.arrays;
  RangeSet found;
  for (const auto& [id, wanted] : restoring_.noted) {
    if (!edit.parts.noted.contains(number(id))) continue;
    arrays.push_back(wanted);
    found.add(number(id));
  }
  if (wire::encode_flat(found) != wire::encode_flat(edit.parts.noted)) return have_expired();
  if (edit.jobs.keeper != ArrayId{} && !present().exists(edit.jobs.keeper)) return have_expired();
  std::set<std::string_view> names;
  std::uint64_t bytes = bytes_;
  for (const Reinstate::Array& wanted : arrays) {
    if (Status status = check_owned(wanted.pending, origin); !status.ok()) return status;
    if (Status status = check_sound(wanted.pending); !status.ok()) return status;
    if (entries_.contains(wanted.name) || !names.insert(wanted.name).second ||
        !names.insert(wanted.pending).second)
      return fault(Code::kExists, "an array named \"{}\" exists already", wanted.name);
    const ArrayInfo& held = entries_.at(wanted.pending).array;
    bytes += weight_of(reinstated(held, wanted)) - weight_of(held);
  }
  if (bytes > kMaxCatalogBytes && !edit.parts.only_notes) {
    return fault(Code::kLimit, "the names and attributes of all arrays may take {} MiB",
                 kMaxCatalogBytes >> 20);
  }
  RestoredJobs& jobs = restoring_.jobs.by_keeper[edit.jobs.keeper];
  jobs.taken_back.add(edit.jobs.part.taken_back);
  jobs.brought.add(edit.jobs.part.brought);
  jobs.is_aside = edit.jobs.part.is_aside;
  Ledgers::Named named;
  std::set<std::string> owners;
  for (const Reinstate::Array& wanted : arrays) {
    const ArrayId id = entries_.at(wanted.pending).array.id;
    if (edit.parts.only_notes) {
      restoring_.noted[id] = wanted;
      continue;
    }
    restoring_.noted.erase(id);
    ArrayInfo array = reinstated(extract(wanted.pending), wanted);
    grants_[array.id] = {wanted.owner, wanted.shares};
    named[wanted.name] = id;
    owners.insert(wanted.owner);
    insert(std::move(array), origin);
  }
  if (edit.parts.only_notes) return {};
  ledgers_.restore(std::move(jobs), named, owners, present());
  restoring_.jobs.by_keeper.erase(edit.jobs.keeper);
  count_change();
  return {};
}

}  // namespace tarn::catalog
