// The part of Directory that keeps and removes the library's own arrays.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::catalog {
namespace {

constexpr std::uint64_t kPendingSeconds = std::uint64_t{24} * 60 * 60;
constexpr std::uint64_t kLeaseSeconds = std::uint64_t{10} * 60;
constexpr std::uint64_t kDraftSeconds = 60;

std::uint64_t lifetime_of(std::string_view name) {
  if (name.starts_with(kDraftPrefix)) return kDraftSeconds;
  return name.starts_with(kLeasedPrefix) ? kLeaseSeconds : kPendingSeconds;
}

Status in_use(const std::string& name) {
  return fault(Code::kInvalid, "\"{}\" holds another array's coordinates, and goes when that does",
               name);
}

std::string_view reference_given_by(const Edit& edit) {
  if (const auto* create = std::get_if<Create>(&edit))
    return reference_in(create->array.attributes);
  if (const auto* change = std::get_if<SetAttributes>(&edit)) return reference_in(change->changes);
  if (const auto* amend = std::get_if<Amend>(&edit)) return reference_in(amend->changes);
  return {};
}

}  // namespace

std::string_view reference_in(const Attributes& attributes) {
  const auto found = attributes.find(kCoordinatesKey);
  return found == attributes.end() ? std::string_view() : found->second;
}

std::string_view reference_in(const AttributeChanges& changes) {
  const auto found = changes.find(kCoordinatesKey);
  return found == changes.end() || !found->second ? std::string_view() : *found->second;
}

bool Directory::any_holder(std::string_view coordinates,
                           absl::FunctionRef<bool(ArrayId)> test) const {
  if (!coordinates.starts_with(kCoordinatesPrefix)) return false;
  for (auto at = index_.holders.lower_bound(std::pair(std::string(coordinates), ArrayId{}));
       at != index_.holders.end() && at->first == coordinates; ++at)
    if (test(at->second)) return true;
  return std::ranges::any_of(later_.claims, [&](const auto& claim) {
    return reference_in(claim.second.amend.changes) == coordinates && test(claim.first);
  });
}

Grant Directory::grant_of(const ArrayInfo& array) const {
  if (!is_coordinates(array.name)) return grants_.at(array.id);
  if (!is_held(array.name)) return {array.owner};
  Grant grant;  // Not even their owner may write or lock them now.
  if (!array.owner.empty()) grant.share_with(array.owner, Right::read);
  any_holder(array.name, [&](ArrayId holder) {
    const Grant& users = grants_.at(holder);
    if (!users.owner.empty()) grant.share_with(users.owner, Right::read);
    for (const auto& [user, right] : users.shares) grant.share_with(user, Right::read);
    return false;
  });
  return grant;
}

Grant Directory::grant_of(ArrayId array) const {
  const auto found = grants_.find(array);
  if (found == grants_.end()) return {.dropped = runs_.includes(array, last_id_)};
  const ArrayInfo* held = find(array);
  return held != nullptr ? grant_of(*held) : found->second;
}

Status Directory::check_reference(std::string_view reference, const std::string& user) const {
  if (!is_coordinates(reference)) return {};
  if (open(std::string(reference), user).ok()) return check_sound(reference);
  return fault(Code::kNotFound,
               "the coordinates that its attribute {} names have been replaced or removed, or are "
               "not shared with you. Describe the array that had them again",
               kCoordinatesKey);
}

Status Directory::check_leaves_coordinates(const Edit& edit) const {
  std::vector<std::string_view> names;
  if (const auto* change = std::get_if<SetAttributes>(&edit)) {
    names.push_back(change->name);
  } else if (const auto* amend = std::get_if<Amend>(&edit)) {
    const ArrayInfo* array = find(amend->array);
    if (array == nullptr) return {};
    if (is_unnamed(array->name))
      return fault(Code::kDenied, "a deleted array or an unfinished copy can't be changed");
    names.push_back(array->name);
  } else if (const auto* rename = std::get_if<Rename>(&edit)) {
    names.push_back(rename->to);
  } else if (const auto* publish = std::get_if<Publish>(&edit)) {
    for (const Rename& one : publish->renames) names.push_back(one.to);
  }
  const auto found = std::ranges::find_if(names, is_coordinates);
  if (found == names.end()) return {};
  return fault(Code::kDenied, "\"{}\" is for other arrays' coordinates, which never change",
               *found);
}

std::vector<const ArrayInfo*> Directory::coordinates_used_by(const Edit& edit,
                                                             const std::string& user) const {
  std::vector<const ArrayInfo*> arrays;
  const auto add = [&](std::string_view name) {
    if (open(std::string(name), user).ok()) arrays.push_back(&entries_.find(name)->second.array);
  };
  std::string_view reference = reference_given_by(edit);
  const auto* accept = std::get_if<Accept>(&edit);
  if (accept != nullptr && !accept->drops_coordinates && entries_.contains(accept->name)) {
    reference = is_coordinates(accept->name)
                    ? accept->name
                    : reference_in(entries_.at(accept->name).array.attributes);
  }
  if (is_coordinates(reference)) add(reference);
  if (const auto* reinstate = std::get_if<Reinstate>(&edit); reinstate != nullptr && user.empty()) {
    for (const Reinstate::Array& wanted : reinstate->arrays)
      if (is_coordinates(wanted.name)) add(wanted.pending);
  }
  return arrays;
}

std::vector<const ArrayInfo*> Directory::coordinates_in_use() const {
  std::vector<const ArrayInfo*> arrays;
  for (const NamedArray* entry : starting_with(kCoordinatesPrefix))
    if (is_coordinates(entry->array.name) && is_held(entry->array.name))
      arrays.push_back(&entry->array);
  return arrays;
}

Status Directory::check_coordinates(const Edit& edit, const std::string& user) const {
  if (Status status = check_reference(reference_given_by(edit), user); !status.ok()) return status;
  if (const auto* rename = std::get_if<Rename>(&edit); rename && is_coordinates(rename->from))
    return in_use(rename->from);
  if (const auto* removal = std::get_if<Remove>(&edit)) {
    const std::string& name = removal->name;
    if (is_coordinates(name) && entries_.contains(name) && is_held(name) &&
        !is_only_of_deleted(name))
      return in_use(name);
  }
  return {};
}

// A program may have read its attributes, and be about to create another array with them.
void Directory::note_use(const ArrayInfo& array, const Origin& origin) {
  const auto renew = [&](NamedArray& entry) {
    entry.named_s = std::max(entry.named_s, origin.now_s);
  };
  renew(entries_.at(array.name));
  const std::string_view reference = reference_in(array.attributes);
  if (!reference.starts_with(kCoordinatesPrefix)) return;
  const auto found = entries_.find(reference);
  if (found != entries_.end() && found->second.array.owner == array.owner) renew(found->second);
}

void Directory::release(const std::string& reference, ArrayId array) {
  if (!is_coordinates(reference) || !entries_.contains(reference)) return;
  if (!is_held(reference)) {
    later_.replaced.push_back({array, remove(reference, {}).array});
  } else if (is_only_of_deleted(reference)) {
    deleted_.released_coordinates.insert(reference);
  }
}

void Directory::remove_left_coordinates(const ArrayInfo& wanted) {
  for (const std::string& name : ageing()) {
    if (later_.left_coordinates.contains(name) && entries_.at(name).array.owner == wanted.owner &&
        name != reference_in(wanted.attributes) && name != wanted.name)
      remove(name, {});
  }
}

std::vector<std::string> Directory::ageing() const {
  std::vector<std::string> names;
  for (const NamedArray* entry : starting_with(kPendingPrefix))
    if (is_pending(entry->array.name) || entry->array.name.starts_with(kDraftPrefix))
      names.push_back(entry->array.name);
  for (const NamedArray* entry : starting_with(kCoordinatesPrefix)) {
    const std::string& name = entry->array.name;
    if (is_coordinates(name) && !is_held(name)) names.push_back(name);
  }
  return names;
}

void Directory::tick(std::uint32_t from_s) {
  if (from_s != later_.now_s) return;
  if (from_s == 0) {  // Earlier formats noted times by a wall clock.
    for (auto& [name, entry] : entries_) entry.named_s = 0;
  }
  later_.now_s += kTickSeconds;
  for (const NamedArray* entry : starting_with(kCoordinatesPrefix))
    if (is_held(entry->array.name)) entries_.at(entry->array.name).named_s = later_.now_s;
  for (const std::string& name : ageing())
    if (has_lasted(name, lifetime_of(name))) abandon(name);
}

// It may have been named just before a tick, which therefore doesn't count.
bool Directory::has_lasted(const std::string& name, std::uint64_t seconds) const {
  return entries_.at(name).named_s + kTickSeconds + seconds <= later_.now_s;
}

void Directory::abandon(const std::string& name) {
  discards_.push_back(fmt::format("discarded {:?} of {}, as no program uses it", name,
                                  name_of_user(entries_.at(name).array.owner)));
  remove(name, {});
}

void Directory::sweep_as_format_3(std::uint32_t now_s) {
  for (const std::string_view prefix : {kPendingPrefix, kCoordinatesPrefix}) {
    std::vector<std::string> names;
    for (const NamedArray* entry : starting_with(prefix)) {
      const std::string& name = entry->array.name;
      if (!is_held(name) && entry->named_s + lifetime_of(name) < now_s) names.push_back(name);
    }
    for (const std::string& name : names) remove(name, {});
  }
}

}  // namespace tarn::catalog
