// The part of Directory that keeps each user to their share.
#include "base/fair_share.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

Status over_quota(const ArrayInfo& array, const std::string& user, std::uint64_t needed,
                  std::uint64_t left, std::uint64_t quota, std::string_view hint = {}) {
  return fault(
      Code::kNoSpace,
      "there is no room for \"{}\": it needs {} bytes{}, and {} has {} left of a quota of {}. "
      "Remove some arrays, or ask the operator for more",
      array.name, needed, hint, user, left, quota);
}

}  // namespace

std::optional<ArrayInfo> Directory::wanted_by(const Edit& edit, const std::string& user) const {
  if (const auto* create = std::get_if<Create>(&edit)) {
    ArrayInfo array = create->array;
    array.id = {};
    array.owner = user;
    return array;
  }
  const auto* change = std::get_if<SetAttributes>(&edit);
  if (change != nullptr && check_owned(change->name, {user}).ok())
    return amended(entries_.at(change->name).array, {.changes = change->changes});
  const auto* amend = std::get_if<Amend>(&edit);
  if (amend != nullptr && check(*amend, {user}).ok())
    return amended(*find(amend->array), *amend).with_length(amend->new_length);
  return std::nullopt;
}

Status Directory::check_share(const ArrayInfo& wanted, std::optional<std::uint64_t> quota,
                              std::span<const ArrayInfo> more) const {
  std::uint64_t own_weight = weight_of(wanted);
  for (const ArrayInfo& array : more) own_weight += weight_of(array);
  const std::uint64_t most = bytes_ + own_weight;
  if (wanted.owner.empty() || (!quota && is_fair_share(most, most, kMaxCatalogBytes))) return {};
  Usage others;
  const ArrayInfo* held = nullptr;
  std::vector<const ArrayInfo*> all;
  all.reserve(entries_.size());
  for (const auto& [name, entry] : entries_)
    if (!entry.array.standing.is_deleted() && !is_only_of_deleted(name))
      all.push_back(&entry.array);
  auto paid = by_payer(all);
  for (const ArrayInfo* own : paid[wanted.owner]) {
    const ArrayInfo& array = *own;
    if (array.id == wanted.id) {
      held = &array;
      continue;
    }
    own_weight += weight_of(array);
    const Claim* claim = claim_on(array.id);
    claim != nullptr ? others.add(amended(array, claim->amend)) : others.add(array);
  }

  Usage before = others;
  Usage after = others;
  if (held != nullptr) before.add(*held);
  after.add(wanted);
  std::uint64_t elements = bytes_of(wanted) - (held != nullptr ? bytes_of(*held) : 0);
  const auto add = [&](const ArrayInfo& array) {
    after.add(array);
    elements += bytes_of(array);
  };
  std::ranges::for_each(more, add);
  const auto coordinates = entries_.find(reference_in(wanted.attributes));
  if (more.empty() && coordinates != entries_.end() && is_only_of_deleted(coordinates->first))
    add(coordinates->second.array);
  if (quota && after.bytes() > std::max(*quota, before.bytes())) {
    const std::uint64_t needed = after.bytes() - before.bytes();
    return over_quota(
        wanted, wanted.owner, needed, *quota - std::min(*quota, before.bytes()), *quota,
        needed > elements ? ", with its attributes and at least 4 KiB for each block" : "");
  }
  const std::uint64_t replaced = held != nullptr ? weight_of(*held) : 0;
  if (weight_of(wanted) <= replaced || is_fair_share(own_weight, most - replaced, kMaxCatalogBytes))
    return {};
  return fault(
      Code::kLimit,
      "there is no room for \"{}\": the names and attributes of {}'s arrays would take {} MiB, "
      "and the rest of the cluster's {} MiB is kept for other users. Remove some arrays",
      wanted.name, wanted.owner, own_weight >> 20, kMaxCatalogBytes >> 20);
}

std::uint64_t Directory::bytes_writable_by(const std::string& user) const {
  Usage usage;
  for (const auto& [name, entry] : entries_)
    if (grants_.at(entry.array.id).right_of(user) == Right::write) usage.add(entry.array);
  return usage.bytes();
}

ListUse::Reply Directory::use() const {
  std::vector<const ArrayInfo*> all;
  for (const auto& [name, entry] : entries_)
    if (!is_only_of_deleted(name)) all.push_back(&entry.array);
  const auto deleted =
      std::ranges::partition(all, [](const auto* array) { return !array->standing.is_deleted(); });
  ListUse::Reply use;
  for (const ArrayInfo* array : deleted) {
    std::uint64_t& bytes = use[array->owner].deleted;
    bytes += std::min(bytes_of(*array), UINT64_MAX - bytes);
  }
  all.erase(deleted.begin(), deleted.end());
  for (const auto& [payer, paid] : by_payer(all)) {
    Usage usage;
    Usage unfinished;
    for (const ArrayInfo* array : paid) {
      usage.add(*array);
      if (is_pending(array->name) || is_unnamed(array->name)) unfinished.add(*array);
    }
    use[std::string(payer)].arrays = usage.bytes();
    use[std::string(payer)].unfinished = unfinished.bytes();
  }
  return use;
}

Status Directory::make_room_for(std::span<const ArrayInfo> added, const QuotaOf& quota_of) {
  ArrayInfo first = added.front();
  first.id = {};
  std::uint64_t weight = bytes_;
  for (const ArrayInfo& array : added) weight += weight_of(array);
  if (weight > kMaxCatalogBytes) return no_room_in_catalog(first.name);
  const auto check = [&] { return check_share(first, quota_of(first.owner), added.subspan(1)); };
  if (check().ok()) return {};
  remove_left_coordinates(first);
  return check();
}

Status Directory::check_quota_as_format_3(const ArrayInfo& array, const std::string& user,
                                          std::uint64_t quota) const {
  std::uint64_t left = quota;
  for (const auto& [name, entry] : entries_)
    if (entry.array.owner == user) left -= std::min(left, bytes_of(entry.array));
  return bytes_of(array) <= left ? Status{} : over_quota(array, user, bytes_of(array), left, quota);
}

}  // namespace tarn::catalog
