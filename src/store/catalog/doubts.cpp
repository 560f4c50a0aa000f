// The part of Directory that puts arrays in doubt after a loss, and accepts them.
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"

namespace tarn::catalog {

void Directory::note_loss(const blocks::Loss& loss, const ClusterMap& map) {
  if (!doubted_.losses.insert(loss).second) return;
  // A group may still hold those that are being dropped.
  std::set<ArrayId> arrays = dropping_;
  for (const auto& [name, entry] : entries_) {
    LayoutSpec spec = entry.array.layout;
    const Claim* claim = claim_on(entry.array.id);
    if (claim != nullptr) spec.set_length(claim->amend.new_length);
    if (loss.group == kCatalogGroup ||
        (claim != nullptr && claim->amend.decider->transaction.group == loss.group) ||
        std::ranges::count(possible_groups(map, spec, tier_of(map, loss.group)), loss.group) > 0)
      arrays.insert(entry.array.id);
  }
  doubt(std::move(arrays));
}

std::set<ArrayId> Directory::left_undecided(const blocks::AskDoubts& question) const {
  std::set<ArrayId> arrays;
  for (const blocks::Loss& loss : doubted_.losses) {
    const auto found = question.undecided.find(loss.group);
    if (found != question.undecided.end() && !question.known.contains(loss))
      arrays.insert(found->second.begin(), found->second.end());
  }
  std::erase_if(arrays, [this](ArrayId array) {
    return doubted_.marks.contains(array) || !grants_.contains(array);
  });
  return arrays;
}

void Directory::doubt(std::set<ArrayId> arrays) {
  for (const NamedArray* coordinates : starting_with(kCoordinatesPrefix)) {
    if (!arrays.contains(coordinates->array.id)) continue;
    any_holder(coordinates->array.name, [&](ArrayId holder) {
      arrays.insert(holder);
      return false;
    });
  }
  for (const auto& [array, heir] : deleted_.heirs)
    if (arrays.contains(array) && grants_.contains(heir)) arrays.insert(heir);
  ledgers_.note_loss(arrays);
  ++doubted_.changes;
  index_.touch_all();
  for (const ArrayId array : arrays) doubted_.marks[array] = doubted_.changes;
}

Status Directory::accept(const Accept& accept, const Origin& origin) {
  if (Status status = check_owned(accept.name, origin); !status.ok()) return status;
  const ArrayInfo array = described(entries_.at(accept.name).array);
  if (array.id == accept.array && !array.doubt.exists()) return {};
  if (array.id != accept.array || array.doubt.mark != accept.mark)
    return fault(Code::kConflict, "\"{}\" has just been replaced, or had another loss", array.name);
  const auto coordinates = entries_.find(reference_in(array.attributes));
  if (accept.drops_coordinates) {
    carry_out({.array = array.id, .changes = {{kCoordinatesKey, std::nullopt}}});
  } else if (coordinates != entries_.end() && is_coordinates(coordinates->first)) {
    doubted_.marks.erase(coordinates->second.array.id);
  }
  doubted_.marks.erase(array.id);
  ++doubted_.changes;
  index_.touch_all();
  return {};
}

Status Directory::check_sound(std::string_view name) const {
  const auto found = entries_.find(name);
  if (found == entries_.end() || !doubted_.marks.contains(found->second.array.id)) return {};
  return blocks::in_doubt(is_reserved(name) ? "the array" : fmt::format("\"{}\"", name));
}

// Every array that is gone counts too, as a group may have lost its removal. A group that has
// dropped an array ignores any doubt about it.
blocks::Doubts Directory::doubts() const {
  RangeSet present;
  for (const auto& [array, grant] : grants_) present.add(number(array));
  blocks::Doubts doubts{runs_.through(last_id_).without(present), doubted_.losses};
  for (const auto& [array, mark] : doubted_.marks) doubts.arrays.add(number(array));
  doubts.heirs = removals_.heirs;
  for (const auto& [id, mark] : doubted_.marks) {
    const ArrayInfo* array = find(id);
    if (array != nullptr && array->standing.is_tag && !array->name.starts_with(kDraftPrefix))
      doubts.tags.arrays.insert(id);
  }
  return doubts;
}

ListDoubted::Reply Directory::list_doubted(const std::string& user) const {
  ListDoubted::Reply owners;
  if (doubted_.marks.empty()) return owners;
  for (const auto& [name, entry] : entries_) {
    const ArrayInfo& array = entry.array;
    if (doubted_.marks.contains(array.id) && !is_hidden(name) &&
        grants_.at(array.id).right_of(user) != Right::none)
      owners[name] = array.owner;
  }
  return owners;
}

}  // namespace tarn::catalog
