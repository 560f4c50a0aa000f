// The part of Directory that keeps removed arrays for a while, and brings them back.
#include "store/catalog/directory.hpp"
#include "store/catalog/discarding.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::catalog {
namespace {

std::string name_of_deleted(ArrayId array) {
  return fmt::format("{}{}", kDeletedPrefix, number(array));
}

}  // namespace

const ArrayInfo& Directory::array_of(const Deletion& deletion) const {
  return entries_.at(name_of_deleted(deletion.array)).array;
}

// The array's own ID is dropped like any other, so that its handles fail.
Outcome Directory::remove_or_keep(const std::string& name, const Origin& origin) {
  if (origin.deleted_s == 0 || is_hidden(name) || !check_owned(name, origin).ok())
    return remove(name, origin);
  return keep_as(next_id(), name, origin);
}

Outcome Directory::keep_as(ArrayId id, const std::string& name, const Origin& origin) {
  ArrayInfo heir = entries_.at(name).array;
  // A catalog that has gone back may have missed both an undelete and a second removal.
  const auto earlier = std::ranges::find(deleted_.arrays, heir.id, &Deletion::array);
  const std::string known_as = earlier != deleted_.arrays.end() ? earlier->name : name;
  removals_.heirs.add(heir.id, id);
  ledgers_.note_heir(heir.id, id);
  Outcome removed = remove(name, origin);
  heir.id = deleted_.heirs[removed.array] = id;
  heir.name = name_of_deleted(heir.id);
  heir.standing.deleted_s = origin.deleted_s;
  grants_[heir.id] = {};
  if (doubted_.marks.contains(removed.array)) doubt({heir.id});
  deleted_.arrays.push_back(
      {heir.id, known_as, heir.owner, origin.user, weight_of(heir) + known_as.size()});
  index_.deleted_bytes += deleted_.arrays.back().bytes_taken();
  insert(std::move(heir), origin);
  bound_deleted();
  return removed;
}

std::uint64_t Deletion::bytes_taken() const {
  return std::max(weight, kMaxDeletedBytes / kMaxDeletedArrays);
}

// The logs of formats before 7, which had no ledgers, must discard just what they did then.
void Directory::bound_deleted() {
  constexpr std::uint64_t kBytesOfFormat6 = 32 << 20;
  constexpr std::uint64_t kArraysOfFormat6 = 4096;
  const bool is_old = !ledgers_.is_ready();
  if (!is_old && index_.deleted_bytes <= kMaxDeletedBytes) return;
  Discarding descriptions;
  for (const Deletion& one : deleted_.arrays) {
    descriptions.add_deleted(
        one.owner, one.array,
        is_old ? std::max(one.weight, kBytesOfFormat6 / kArraysOfFormat6) : one.bytes_taken());
  }
  for (const ArrayId array :
       descriptions.discard_down_to(is_old ? kBytesOfFormat6 : kMaxDeletedBytes))
    purge({array}, "too many are kept");
}

Outcome Directory::remove_as_asked(const Remove& removal, const Origin& origin) {
  const std::string& name = removal.name;
  if (is_coordinates(name) && check_owned(name, origin).ok() && is_only_of_deleted(name)) {
    deleted_.released_coordinates.insert(name);
    return {};
  }
  if (!removal.manner.is_final) return remove_or_keep(name, origin);
  Outcome removed = remove(name, origin);
  if (removed.status.code == Code::kDenied) return removed;
  std::set<ArrayId> earlier;
  for (const Deletion& deletion : deleted_.arrays)
    if (deletion.name == name && deletion.is_open_to(origin.user)) earlier.insert(deletion.array);
  purge(earlier, "a final removal named it");
  if (!earlier.empty()) removed.status = {};
  return removed;
}

void Directory::purge(const std::set<ArrayId>& arrays, std::string_view why) {
  for (const Deletion& one : deleted_.arrays) {
    if (arrays.contains(one.array))
      discards_.push_back(fmt::format("discarded the deleted array {:?} of {}, as {}", one.name,
                                      name_of_user(one.owner), why));
  }
  for (const ArrayId array : arrays) remove(name_of_deleted(array), {});
  if (deleted_.released_coordinates.empty()) return;
  std::set<std::string> unused = deleted_.released_coordinates;
  std::erase_if(unused, [this](const std::string& name) { return is_held(name); });
  for (const std::string& name : unused) remove(name, {});
}

bool Directory::is_only_of_deleted(std::string_view name) const {
  return is_coordinates(name) && is_held(name) && !any_holder(name, [this](ArrayId holder) {
           return !index_.names.at(holder).starts_with(kDeletedPrefix);
         });
}

std::optional<ArrayId> Directory::heir_of(ArrayId array) const {
  const auto found = deleted_.heirs.find(array);
  if (found == deleted_.heirs.end() || !entries_.contains(name_of_deleted(found->second)))
    return std::nullopt;
  return found->second;
}

std::vector<const ArrayInfo*> Directory::deleted(std::optional<std::uint64_t> for_seconds) const {
  std::vector<const ArrayInfo*> arrays;
  for (const Deletion& deletion : deleted_.arrays) {
    const ArrayInfo& array = array_of(deletion);
    if (for_seconds && !has_lasted(array.name, *for_seconds)) break;
    arrays.push_back(&array);
  }
  return arrays;
}

ListDeleted::Reply Directory::list_deleted(std::string_view prefix, const std::string& user) const {
  ListDeleted::Reply arrays;
  for (const Deletion& deletion : deleted_.arrays) {
    if (deletion.name.starts_with(prefix) && deletion.is_open_to(user))
      arrays.emplace_back(described(array_of(deletion))).name = deletion.name;
  }
  return arrays;
}

Selection Directory::selection_of(const Undelete& undelete) const {
  const auto had_the_name = [&](const Deletion& deletion) {
    return deletion.name == undelete.from && !array_of(deletion).standing.is_tag;
  };
  return Selection(undelete.from, undelete.old_names.are_known && !tag_in(undelete.from).empty() &&
                                      std::ranges::any_of(deleted_.arrays, had_the_name));
}

// If several users have had the name, the operator gets the last array of the one whose array the
// operator last removed.
std::map<std::string, Deletion> Directory::chosen_by(const Undelete& undelete,
                                                     const std::string& user) const {
  const Selection selection = selection_of(undelete);
  std::map<std::string, Deletion> chosen;
  std::set<std::string_view> removed_by_user;
  for (const Deletion& deletion : deleted_.arrays) {
    if (!deletion.is_open_to(user) ||
        !selection.includes(deletion.name, array_of(deletion).standing.is_tag))
      continue;
    Deletion& best = chosen.try_emplace(deletion.name, deletion).first->second;
    if (deletion.remover == user || !removed_by_user.contains(deletion.name) ||
        (undelete.choice.is_owners_last && deletion.owner == best.owner))
      best = deletion;
    if (deletion.remover == user) removed_by_user.insert(deletion.name);
  }
  return chosen;
}

bool Directory::awaits_removal(const Undelete& undelete, const std::string& user) const {
  std::set<ArrayId> unready;
  for (const auto& [array, heir] : deleted_.heirs) unready.insert(heir);
  return std::ranges::any_of(chosen_by(undelete, user),
                             [&](const auto& item) { return unready.contains(item.second.array); });
}

Result<std::vector<ArrayInfo>> Directory::revived_by(const Undelete& undelete,
                                                     const std::string& user) const {
  std::vector<ArrayInfo> arrays;
  for (const auto& [name, deletion] : chosen_by(undelete, user)) {
    ArrayInfo& array = arrays.emplace_back(array_of(deletion));
    array.standing.deleted_s = 0;
    const Selection selection = selection_of(undelete);
    if (Status status = selection.check_target(undelete.to); !status.ok()) return status;
    if (!undelete.to) {
      array.name = name;
    } else if (!array.standing.is_tag) {
      array.name = selection.moved(name, false, undelete.to);
      if (Status status = check_untagged(undelete.old_names.are_known ? *undelete.to : array.name);
          !status.ok())
        return status;
    } else {
      const std::string_view tag = tag_in(*undelete.to);
      if (tag.empty() || !check_tag(tag.substr(1)).ok() ||
          selection.moved(*undelete.to, true, {}) != selection.moved(undelete.from, true, {}))
        return fault(Code::kInvalid, "\"{}\" is a tag, so only what follows its @ can change",
                     name);
      array.name = selection.moved(name, true, {}) + std::string(tag);
    }
    const Status status = check_free(array.name);
    if (status.code == Code::kExists) {
      return fault(Code::kExists,
                   "another array is named \"{}\" now, so nothing was brought back. Give a new "
                   "name, as with `tarn undelete --as`",
                   array.name);
    }
    if (!status.ok()) return status;
  }
  if (!arrays.empty()) return arrays;
  return fault(
      Code::kNotFound,
      "nothing that was removed as \"{}\" is kept for {}. `tarn ls --deleted` lists what is",
      undelete.from, name_of_user(user));
}

Status Directory::undelete(const Undelete& undelete, const Origin& origin,
                           const QuotaOf& quota_of) {
  auto arrays = revived_by(undelete, origin.user);
  if (!arrays.ok()) return arrays.status();
  std::map<std::string, std::vector<ArrayInfo>> by_owner;
  std::set<std::string_view> counted;
  for (const ArrayInfo& array : *arrays) {
    by_owner[array.owner].push_back(array);
    const auto coordinates = entries_.find(reference_in(array.attributes));
    if (coordinates != entries_.end() && is_only_of_deleted(coordinates->first) &&
        counted.insert(coordinates->first).second)
      by_owner[array.owner].push_back(coordinates->second.array);
  }
  for (const auto& [owner, added] : by_owner) {
    if (Status room = make_room_for(added, quota_of); !room.ok()) return room;
  }
  for (ArrayInfo& array : *arrays) {
    extract(name_of_deleted(array.id));
    deleted_.released_coordinates.erase(std::string(reference_in(array.attributes)));
    grants_.at(array.id).owner = array.owner;
    insert(std::move(array), origin);
  }
  return {};
}

}  // namespace tarn::catalog
