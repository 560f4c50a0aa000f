#include "store/catalog/directory.hpp"

#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

constexpr std::uint64_t kPendingSeconds = std::uint64_t{24} * 60 * 60;
constexpr std::uint64_t kLeaseSeconds = std::uint64_t{10} * 60;
// How labels/stored.hpp names the array that holds another's large coordinates.
constexpr std::string_view kCoordinatesPrefix = ".coordinates/";

Status taken(const std::string& name) {
  return fault(Code::kExists,
               "an array named \"{}\" exists already. Open it, remove it, or choose another name",
               name);
}

Status missing(const std::string& name) {
  return fault(Code::kNotFound, "there is no array named \"{}\". `tarn ls` lists those there are",
               name);
}

Status full(const std::string& name) {
  return fault(
      Code::kLimit,
      "there is no room for \"{}\": the names and attributes of all arrays may take {} MiB. "
      "Remove some arrays",
      name, kMaxCatalogBytes >> 20);
}

Status extend(ArrayInfo& array, const Extend& change) {
  if (array.id != change.array || array.layout.length() != change.length ||
      array.reservation.step != change.step)
    return fault(Code::kConflict, "another program extended or replaced \"{}\"", array.name);
  if (!array.layout.can_grow() || array.with_length(change.end()).size_overflows())
    return fault(Code::kInvalid, "\"{}\" can't be extended so", array.name);
  array.layout.set_length(change.new_length);
  array.reservation = change.reservation;
  return {};
}

}  // namespace

Outcome Directory::create(ArrayInfo array, const Origin& origin) {
  if (entries_.contains(array.name)) return {taken(array.name)};
  if (bytes_ + weight_of(array) > kMaxCatalogBytes) return {full(array.name)};
  const ArrayId id{++last_id_};
  array.id = id;
  array.owner = origin.user;
  array.shares.clear();
  array.reservation = {};
  grants_[id].owner = origin.user;
  insert(std::move(array), origin);
  return {.array = id, .owner = origin.user};
}

Outcome Directory::remove(const std::string& name, const Origin& origin) {
  if (Status status = check_owned(name, origin); !status.ok()) return {status};
  note_use(entries_.at(name).array, origin);
  const ArrayId id = extract(name).id;
  dropping_.insert(id);
  return {.array = id};
}

Outcome Directory::rename(const std::string& from, const std::string& to, const Origin& origin) {
  if (Status status = check_owned(from, origin); !status.ok()) return {status};
  if (entries_.contains(to)) return {taken(to)};
  ArrayInfo array = extract(from);
  const ArrayId id = array.id;
  array.name = to;
  insert(std::move(array), origin);
  return {.array = id};
}

Status Directory::set_attributes(const SetAttributes& change, const Origin& origin) {
  if (Status status = check_owned(change.name, origin); !status.ok()) return status;
  ArrayInfo& held = entries_.at(change.name).array;
  for (const auto& [key, value] : change.expected) {
    const auto found = held.attributes.find(key);
    if (found == held.attributes.end() ? !value.empty() : found->second != value)
      return fault(Code::kConflict, "another program changed the attributes of \"{}\"", held.name);
  }
  ArrayInfo changed = held;
  if (change.extend)
    if (Status status = extend(changed, *change.extend); !status.ok()) return status;
  for (const auto& [key, value] : change.changes) {
    changed.attributes.erase(key);
    if (value) changed.attributes[key] = *value;
  }
  if (Status status = check_attributes(changed); !status.ok()) return status;
  const std::size_t bytes = bytes_ - weight_of(held) + weight_of(changed);
  if (bytes > kMaxCatalogBytes) return full(held.name);
  bytes_ = bytes;
  note_use(held, origin);
  held = std::move(changed);
  if (const ArrayInfo* coordinates = coordinates_of(held)) {
    for (const auto& [user, right] : Shares(grants_.at(held.id).shares))
      grants_.at(coordinates->id).share_with(user, Right::read);
  }
  return {};
}

Result<Right> Directory::share(const Share& share, const Origin& origin) {
  if (Status status = check_owned(share.name, origin); !status.ok()) return status;
  const ArrayInfo& array = entries_.at(share.name).array;
  const Right before = grants_.at(array.id).shared_with(share.user);
  grants_.at(array.id).share_with(share.user, share.right);
  if (const ArrayInfo* coordinates = coordinates_of(array)) {
    const bool needed = std::ranges::any_of(entries_, [&](const auto& item) {
      const ArrayInfo& other = item.second.array;
      return grants_.at(other.id).shared_with(share.user) != Right::none &&
             coordinates_of(other) == coordinates;
    });
    grants_.at(coordinates->id).share_with(share.user, needed ? Right::read : Right::none);
  }
  return before;
}

// A program may have read its attributes, and be about to create another array with them.
void Directory::note_use(const ArrayInfo& array, const Origin& origin) {
  for (const ArrayInfo* used : {&array, coordinates_of(array)}) {
    if (used == nullptr) continue;
    std::uint32_t& named_s = entries_.at(used->name).named_s;
    named_s = std::max(named_s, origin.now_s);
  }
}

const ArrayInfo* Directory::coordinates_of(const ArrayInfo& array) const {
  const auto name = array.attributes.find(kCoordinatesKey);
  if (name == array.attributes.end() || !name->second.starts_with(kCoordinatesPrefix))
    return nullptr;
  const auto found = entries_.find(name->second);
  if (found == entries_.end() || found->second.array.owner != array.owner) return nullptr;
  return &found->second.array;
}

Result<ArrayInfo> Directory::open(const std::string& name, const std::string& user) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return missing(name);
  const ArrayInfo& array = found->second.array;
  if (grants_.at(array.id).right_of(user) != Right::none) return with_shares(array);
  return fault(Code::kDenied,
               "\"{}\" belongs to {}, who has not shared it with {}. They can, with `tarn share`",
               name, name_of_user(array.owner), user);
}

Grant Directory::grant_of(ArrayId array) const {
  const auto found = grants_.find(array);
  return found != grants_.end() ? found->second : Grant{.dropped = number(array) <= last_id_};
}

Status Directory::check_quota(const ArrayInfo& array, const std::string& user,
                              std::uint64_t quota) const {
  std::uint64_t left = quota;
  for (const auto& [name, entry] : entries_) {
    if (entry.array.owner == user) left -= std::min(left, bytes_of(entry.array));
  }
  if (bytes_of(array) <= left) return {};
  return fault(
      Code::kNoSpace,
      "there is no room for \"{}\": it needs {} bytes, and {} has {} left of a quota of {}. "
      "Remove some arrays, or ask the operator for more",
      array.name, bytes_of(array), user, left, quota);
}

ArrayInfo Directory::with_shares(ArrayInfo array) const {
  array.shares = grants_.at(array.id).shares;
  return array;
}

Result<std::vector<ArrayInfo>> Directory::list(const std::string& prefix,
                                               const std::string& user) const {
  std::vector<ArrayInfo> arrays;
  std::size_t bytes = 0;
  for (auto at = entries_.lower_bound(prefix);
       at != entries_.end() && at->first.starts_with(prefix); ++at) {
    if (at->first.starts_with(kPendingPrefix)) continue;
    if (grants_.at(at->second.array.id).right_of(user) == Right::none) continue;
    bytes += weight_of(at->second.array);
    if (bytes > kMaxListBytes) {
      return fault(Code::kLimit, "the listing would pass {} MiB. Give a longer prefix",
                   kMaxListBytes >> 20);
    }
    arrays.push_back(with_shares(at->second.array));
  }
  return arrays;
}

std::vector<std::string> Directory::abandoned(std::uint32_t now_s) const {
  std::vector<std::string> names;
  for (auto at = entries_.lower_bound(std::string(kPendingPrefix));
       at != entries_.end() && at->first.starts_with(kPendingPrefix); ++at) {
    const bool is_leased = at->first.starts_with(kLeasedPrefix);
    if (at->second.named_s + (is_leased ? kLeaseSeconds : kPendingSeconds) < now_s)
      names.push_back(at->first);
  }
  return names;
}

Status Directory::check_unused(const std::string& name) const {
  const auto has_them = [&](const auto& item) {
    const auto reference = item.second.array.attributes.find(kCoordinatesKey);
    return reference != item.second.array.attributes.end() && reference->second == name;
  };
  if (!name.starts_with(kCoordinatesPrefix) || !entries_.contains(name) ||
      std::ranges::none_of(entries_, has_them))
    return {};
  return fault(Code::kInvalid, "it holds another array's coordinates, and goes when that does");
}

std::vector<std::string> Directory::unused_coordinates(std::uint32_t now_s) const {
  std::set<std::string_view> used;
  for (const auto& [name, entry] : entries_) {
    const auto reference = entry.array.attributes.find(kCoordinatesKey);
    if (reference != entry.array.attributes.end()) used.insert(reference->second);
  }
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (name.starts_with(kCoordinatesPrefix) && !used.contains(name) &&
        entry.named_s + kPendingSeconds < now_s)
      names.push_back(name);
  }
  return names;
}

Status Directory::check_owned(const std::string& name, const Origin& origin) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return missing(name);
  const std::string& owner = found->second.array.owner;
  if (origin.user.empty() || origin.user == owner) return {};
  return fault(Code::kDenied,
               "\"{}\" belongs to {}, so {} can't remove, rename, share or relabel it", name,
               name_of_user(owner), origin.user);
}

void Directory::insert(ArrayInfo array, const Origin& origin) {
  bytes_ += weight_of(array);
  std::string name = array.name;
  entries_.emplace(std::move(name), Entry{std::move(array), origin.now_s});
}

ArrayInfo Directory::extract(const std::string& name) {
  ArrayInfo array = std::move(entries_.extract(name).mapped().array);
  bytes_ -= weight_of(array);
  return array;
}

}  // namespace tarn::catalog
