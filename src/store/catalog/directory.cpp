#include "store/catalog/directory.hpp"

#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {
namespace {

Status taken(const std::string& name) {
  return fault(Code::kExists,
               "an array named \"{}\" exists already. Open it, or choose another name. To replace "
               "it, fill its successor first, as Python's tarn.save(x, name, mode=\"w\") does",
               name);
}

Status missing(const std::string& name) {
  return fault(Code::kNotFound, "there is no array named \"{}\". `tarn ls` lists those there are",
               name);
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
  const bool is_restored = origin.has_room_for_restores && origin.user.empty() &&
                           array.name.starts_with(kRestoringPrefix);
  if (bytes_ + weight_of(array) > kMaxCatalogBytes + (is_restored ? kMaxCatalogBytes / 4 : 0))
    return {no_room_in_catalog(array.name)};
  const ArrayId id = next_id();
  array.id = id;
  array.owner = origin.user;
  array.shares.clear();
  array.reservation = {};
  array.doubt = {};
  array.standing = {};
  grants_[id].owner = origin.user;
  if (!is_hidden(array.name)) ledgers_.note_creation(id, array.name);
  insert(std::move(array), origin);
  return {.array = id, .owner = origin.user};
}

Status Directory::check_free(const std::string& name) const {
  if (is_reserved(name))
    return fault(Code::kInvalid, "\"{}\" is a name for Tarn's own arrays. Choose another", name);
  if (!entries_.contains(name)) return check_name(name);
  return fault(Code::kExists, "\"{}\" exists already. Nothing changed; choose another name", name);
}

RangeSet Directory::next_ids() const {
  RangeSet ids;
  ids.add(last_id_ + 1, last_id_ + 1 + kIdsAhead);
  return ids;
}

Outcome Directory::remove(const std::string& name, const Origin& origin) {
  if (Status status = check_owned(name, origin); !status.ok()) return {status};
  note_use(entries_.at(name).array, origin);
  const std::string reference(reference_in(entries_.at(name).array.attributes));
  if (is_coordinates(reference) && entries_.contains(reference))
    later_.left_coordinates.insert(reference);
  later_.left_coordinates.erase(name);
  deleted_.released_coordinates.erase(name);
  const ArrayId id = extract(name).id;
  forget_copy_with(id);
  restoring_.noted.erase(id);
  dropping_.insert(id);
  if (!is_hidden(name)) removals_.names[id] = name;
  removals_.heirs.forget(id);
  restoring_.jobs.by_keeper.erase(id);
  ledgers_.note_removal(id, name, origin.program);
  later_.old_names.first.erase(id);
  if (const auto claim = later_.claims.extract(id))
    index_.touch(reference_in(claim.mapped().amend.changes));
  std::erase_if(later_.replaced, [&](const Replaced& old) { return old.array == id; });
  return {.array = id};
}

std::vector<ArrayId> Directory::vacating(
    const std::function<bool(std::string_view)>& includes) const {
  std::set<ArrayId> arrays;
  for (const auto& [array, name] : removals_.names)
    if (includes(name)) arrays.insert(array);
  for (const auto& [names, replaced] : removals_.replacements)
    if (std::ranges::any_of(names, includes)) arrays.insert(replaced.begin(), replaced.end());
  return {arrays.begin(), arrays.end()};
}

Outcome Directory::rename(const std::string& from, const std::string& to, const Origin& origin) {
  if (Status status = check_owned(from, origin); !status.ok()) return {status};
  if (Status status = check_sound(from); !status.ok()) return {status};
  if (Status status = check_changeable(from); !status.ok()) return {status};
  if (entries_.contains(to)) return {taken(to)};
  ArrayInfo array = extract(from);
  const ArrayId id = array.id;
  if (!is_hidden(from) && !is_hidden(to)) ledgers_.note_rename(id, from, to, origin.program);
  if (!ledgers_.is_ready() && !is_hidden(from)) later_.old_names.first[id].push_back(from);
  array.name = to;
  insert(std::move(array), origin);
  return {.array = id};
}

Outcome Directory::publish(const Publish& publish, const Origin& origin) {
  std::set<std::string_view> names;
  std::map<ArrayId, Index> lengths;
  for (const auto& [from, to] : publish.renames) {
    if (Status status = check_owned(from, origin); !status.ok()) return {status};
    if (Status status = check_sound(from); !status.ok()) return {status};
    if (!names.insert(from).second) return {missing(from)};
    if (!names.insert(to).second) return {taken(to)};
    if (!entries_.contains(to)) continue;
    if (publish.replacing.lengths.empty() || is_reserved(to)) return {taken(to)};
    if (Status status = check_owned(to, origin); !status.ok()) return {status};
    if (Status status = check_changeable(to); !status.ok()) return {status};
    const ArrayInfo& old = entries_.at(to).array;
    lengths[old.id] = old.layout.length();
  }
  if (lengths != publish.replacing.lengths) {
    return {fault(Code::kConflict,
                  "an array that it would replace has been extended, replaced, renamed or removed "
                  "meanwhile, so nothing was saved. Open it again")};
  }
  if (Status status = check(publish.terms.premises, origin.user); !status.ok()) return {status};
  if (Status status = save_step_of(publish, origin); !status.ok()) return {status};
  note_old_successors(publish);
  for (const auto& [from, to] : publish.renames) {
    if (entries_.contains(to)) {
      ArrayInfo& successor = entries_.at(from).array;
      Grant& grant = grants_.at(successor.id);
      if (publish.terms.keeps_owners) {
        ArrayInfo owned = successor;
        grant.owner = owned.owner = entries_.at(to).array.owner;
        replace(successor, std::move(owned));
      }
      grant.inherit(grants_.at(remove_or_keep(to, origin).array));
    }
    rename(from, to, origin);
  }
  if (!lengths.empty()) {
    auto& [given, replaced] = removals_.replacements.emplace_back();
    for (const auto& [from, to] : publish.renames) given.push_back(to);
    for (const auto& [array, length] : lengths) replaced.insert(array);
  }
  return {};
}

Status Directory::set_attributes(const SetAttributes& change, const Origin& origin) {
  if (Status status = check_owned(change.name, origin); !status.ok()) return status;
  if (Status status = check_sound(change.name); !status.ok()) return status;
  if (Status status = check_changeable(change.name); !status.ok()) return status;
  ArrayInfo& held = entries_.at(change.name).array;
  if (Status status = check_expected(held, change.expected); !status.ok()) return status;
  ArrayInfo changed = amended(held, {.changes = change.changes});
  if (change.extend)
    if (Status status = extend(changed, *change.extend); !status.ok()) return status;
  if (Status status = check_room(held, changed); !status.ok()) return status;
  note_use(held, origin);
  replace(held, std::move(changed));
  return {};
}

Status Directory::check_expected(const ArrayInfo& array, const Attributes& expected) {
  for (const auto& [key, value] : expected) {
    const auto found = array.attributes.find(key);
    if (found == array.attributes.end() ? !value.empty() : found->second != value)
      return fault(Code::kConflict, "another program changed the attributes of \"{}\"", array.name);
  }
  return {};
}

Status Directory::check_room(const ArrayInfo& held, const ArrayInfo& changed) const {
  if (Status status = check_attributes(changed); !status.ok()) return status;
  const bool fits = bytes_ - weight_of(held) + weight_of(changed) <= kMaxCatalogBytes;
  return fits ? Status{} : no_room_in_catalog(held.name);
}

void Directory::note_change(const ArrayInfo& array) {
  outdate_copies_of(array);
  if (!is_pending(array.name) && !is_unnamed(array.name)) count_change();
}

void Directory::replace(ArrayInfo& held, ArrayInfo changed) {
  note_change(held);
  bytes_ = bytes_ - weight_of(held) + weight_of(changed);
  index(held, false);
  held = std::move(changed);
  index(held, true);
}

Result<std::pair<ArrayId, Right>> Directory::share(const Share& share, const Origin& origin) {
  std::vector<const NamedArray*> chosen;
  if (share.reach.is_prefix) {
    chosen = starting_with(share.name);
    std::erase_if(chosen, [&](const NamedArray* entry) {
      return entry->array.owner != origin.user || is_hidden(entry->array.name);
    });
    if (chosen.empty()) return no_array_under(share.name);
  } else {
    if (Status status = check_owned(share.name, origin); !status.ok()) return status;
    chosen = {&entries_.at(share.name)};
  }
  const std::set<std::string> users = share.users();
  std::pair highest(chosen.front()->array.id, Right::none);
  for (const NamedArray* entry : chosen) {
    Grant& grant = grants_.at(entry->array.id);
    for (const std::string& user : users) {
      const Right before = grant.shared_with(user);
      if (before > highest.second) highest = {entry->array.id, before};
      grant.share_with(user, share.right);
    }
    index_.touch(entry->array.name);
  }
  count_change();
  return highest;
}

void Directory::end_all_shares() {
  for (auto& [array, grant] : grants_) grant.shares.clear();
  index_.touch_all();
}

Result<ArrayInfo> Directory::open(const std::string& name, const std::string& user) const {
  const auto found = entries_.find(name);
  if (found == entries_.end() || is_unnamed(name)) return missing(name);
  const ArrayInfo& array = found->second.array;
  if (grant_of(array).right_of(user) != Right::none) return described(array);
  return fault(Code::kDenied,
               "\"{}\" belongs to {}, who has not shared it with {}. They can, with `tarn share`",
               name, name_of_user(array.owner), user);
}

ArrayInfo Directory::described(ArrayInfo array) const {
  array.shares = grants_.at(array.id).shares;
  if (doubted_.marks.contains(array.id)) array.doubt = {doubted_.marks.at(array.id)};
  return array;
}

void Directory::read_from(wire::Reader& reader) {
  auto stored = fields();
  reader.get(stored);
  for (const auto& [name, entry] : entries_) index(entry.array, true);
  for (const Deletion& deletion : deleted_.arrays) index_.deleted_bytes += deletion.bytes_taken();
}

void Directory::index(const ArrayInfo& array, bool is_there) {
  is_there ? void(index_.names[array.id] = array.name) : void(index_.names.erase(array.id));
  index_.touch(array.name);
  const std::pair holder(std::string(reference_in(array.attributes)), array.id);
  if (!holder.first.starts_with(kCoordinatesPrefix)) return;
  is_there ? void(index_.holders.insert(holder)) : void(index_.holders.erase(holder));
  index_.touch(holder.first);
}

std::vector<const NamedArray*> Directory::starting_with(std::string_view prefix) const {
  std::vector<const NamedArray*> found;
  for (auto at = entries_.lower_bound(prefix);
       at != entries_.end() && at->first.starts_with(prefix); ++at)
    found.push_back(&at->second);
  return found;
}

Status Directory::check_owned(const std::string& name, const Origin& origin) const {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return missing(name);
  const std::string& owner = found->second.array.owner;
  if (origin.user.empty() || origin.user == owner) return {};
  return fault(Code::kDenied,
               "\"{}\" belongs to {}, so {} can't remove, rename, share, accept or relabel it",
               name, name_of_user(owner), origin.user);
}

void Directory::insert(ArrayInfo array, const Origin& origin) {
  note_change(array);
  if (!array.standing.is_deleted()) bytes_ += weight_of(array);
  if (!is_hidden(array.name)) ledgers_.note_name_given(array.name);
  index(array, true);
  std::string name = array.name;
  entries_.emplace(std::move(name), NamedArray{std::move(array), origin.now_s, {origin.program}});
}

NamesOf::Reply Directory::names_of(const std::set<ArrayId>& arrays, const std::string& user) const {
  NamesOf::Reply names;
  for (const ArrayId id : arrays) {
    const ArrayInfo* array = find(id);
    if (array != nullptr && !is_unnamed(array->name) &&
        grants_.at(id).right_of(user) != Right::none)
      names[id] = array->name;
  }
  return names;
}

ArrayInfo Directory::extract(const std::string& name) {
  ArrayInfo array = std::move(entries_.extract(name).mapped().array);
  note_change(array);
  index(array, false);
  if (array.standing.is_deleted()) {
    std::erase_if(deleted_.arrays, [&](const Deletion& one) {
      if (one.array == array.id) index_.deleted_bytes -= one.bytes_taken();
      return one.array == array.id;
    });
  } else {
    bytes_ -= weight_of(array);
  }
  return array;
}

}  // namespace tarn::catalog
