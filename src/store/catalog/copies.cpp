// The part of Directory that makes copies and tags.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::catalog {
namespace {

std::string name_of_draft(ArrayId draft) {
  return fmt::format("{}{}", kDraftPrefix, number(draft));
}

Status copy_was_given_up() {
  return fault(Code::kConflict, "the copy was given up, as it took too long. Nothing was copied");
}

}  // namespace

Result<std::vector<ArrayInfo>> Directory::copies_for(const StartCopy& start,
                                                     const std::string& user) const {
  if (is_hidden(start.from) || start.tag.has_value() == start.to.has_value())
    return fault(Code::kInvalid, "\"{}\" can't be copied so", start.from);
  const auto named = entries_.find(start.from);
  const Selection selection(start.from, start.old_names.are_known && named != entries_.end() &&
                                            !named->second.array.standing.is_tag);
  if (Status status = selection.check_target(start.to); !status.ok()) return status;
  if (!selection.is_prefix()) {
    if (const auto one = open(start.from, user); !one.ok()) return one.status();
  }
  std::vector<ArrayInfo> copies;
  for (const NamedArray* entry : starting_with(selection.stem())) {
    const ArrayInfo& array = entry->array;
    if (!selection.includes(array.name, array.standing.is_tag) ||
        grants_.at(array.id).right_of(user) == Right::none)
      continue;
    if (Status status = check_sound(array.name); !status.ok()) return status;
    if (copies.size() == kMaxCopiedArrays)
      return fault(Code::kLimit, "one copy may have {} arrays. Give a longer prefix",
                   copies.size());
    ArrayInfo& copy = copies.emplace_back(array);
    copy.name = selection.moved(array.name, array.standing.is_tag, start.to);
    if (Status status = check_untagged(copy.name);
        !status.ok() && !start.tag && !start.old_names.are_known)
      return status;
    if (start.tag) copy.name += '@' + *start.tag;
    if (Status status = check_free(copy.name); !status.ok()) return status;
    copy.owner = user;
    copy.standing = {.is_tag = start.tag.has_value()};
  }
  if (!copies.empty()) return copies;
  return fault(Code::kNotFound, "there are no arrays under \"{}\". `tarn ls` lists those there are",
               start.from);
}

Status Directory::start_copy(const StartCopy& start, const Origin& origin,
                             const QuotaOf& quota_of) {
  if (copies_.under_way.contains({origin.user, start.token}))
    return fault(Code::kInvalid, "that copy has started already");
  auto copies = copies_for(start, origin.user);
  if (!copies.ok()) return copies.status();
  if (!make_room_for(*copies, quota_of).ok()) {
    // A copy that was interrupted must not keep its repeat out. Only one of the two could end.
    std::vector<std::uint64_t> rivals;
    for (const auto& [key, other] : copies_.under_way) {
      if (key.first == origin.user && other.drafts.front().name == copies->front().name)
        rivals.push_back(key.second);
    }
    for (const std::uint64_t token : rivals) (void)end_copy({token}, origin);
    if (Status room = make_room_for(*copies, quota_of); !room.ok()) return room;
  }
  Copying copying{start.from};
  for (ArrayInfo& copy : *copies) {
    const blocks::Original original{copy.id, copy.standing.is_tag};
    const ArrayId source = std::exchange(copy.id, next_id());
    if (ledgers_.is_strict()) ledgers_.note_heir(source, copy.id);
    grants_[copy.id] = {.owner = copy.owner, .original = original};
    copying.drafts.push_back(
        {copy.id, original, std::exchange(copy.name, name_of_draft(copy.id)), copy.layout});
    insert(std::move(copy), origin);
  }
  copies_.under_way[{origin.user, start.token}] = std::move(copying);
  return {};
}

Result<Copying> Directory::copying(std::uint64_t token, const std::string& user) const {
  const auto found = copies_.under_way.find({user, token});
  if (found == copies_.under_way.end()) return copy_was_given_up();
  return found->second;
}

Status Directory::end_copy(const EndCopy& end, const Origin& origin) {
  const auto ended = copies_.under_way.extract({origin.user, end.token});
  if (ended.empty()) return copy_was_given_up();
  const std::vector<Draft>& drafts = ended.mapped().drafts;
  Status status;
  for (const Draft& draft : drafts) {
    const std::string hidden = name_of_draft(draft.array);
    if (!entries_.contains(hidden)) status = copy_was_given_up();
    if (status.ok()) status = check_sound(hidden);
    if (status.ok()) status = check_free(draft.name);
  }
  for (const Draft& draft : drafts) {
    if (!end.publishes || !status.ok()) {
      remove(name_of_draft(draft.array), {});
      continue;
    }
    ArrayInfo array = extract(name_of_draft(draft.array));
    array.name = draft.name;
    grants_.at(array.id).original = {};
    insert(std::move(array), origin);
  }
  return status;
}

void Directory::outdate_copies_of(const ArrayInfo& array) {
  for (auto& [key, copying] : copies_.under_way) {
    if (array.name == copying.from ||
        Selection(copying.from).includes(array.name, array.standing.is_tag))
      copying.is_outdated = true;
  }
}

// A copy's drafts are equally old, so they expire together.
void Directory::forget_copy_with(ArrayId draft) {
  std::erase_if(copies_.under_way,
                [draft](const auto& item) { return item.second.drafts.front().array == draft; });
}

Status Directory::check_changeable(const std::string& name) const {
  if (!entries_.at(name).array.standing.is_tag) return {};
  return fault(Code::kDenied,
               "\"{}\" is a tag, which can never change. `tarn cp` makes a copy that can", name);
}

}  // namespace tarn::catalog
