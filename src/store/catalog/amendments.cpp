// The part of Directory that lengthens arrays and replaces their coordinates.
#include "store/catalog/directory.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::catalog {
namespace {

// The length at which the array has at least so many blocks, if any has.
std::optional<Index> length_to_hold(const ArrayInfo& array, BlockNumber blocks) {
  const LayoutSpec& layout = array.layout;
  const int first = kMaxRank - layout.rank;
  for (int axis = first + 1; axis < kMaxRank; ++axis) {
    if (layout.extents[axis] == 0) return std::nullopt;
    const auto along =
        static_cast<BlockNumber>((layout.extents[axis] - 1) / layout.block[axis] + 1);
    blocks = (blocks - 1) / along + 1;
  }
  Index length = 0;
  if (__builtin_mul_overflow(blocks, layout.block[first], &length) ||
      array.with_length(length).size_overflows())
    return std::nullopt;
  return length;
}

}  // namespace

ArrayInfo amended(ArrayInfo array, const Amend& amend) {
  for (const auto& [key, value] : amend.changes) {
    array.attributes.erase(key);
    if (value) array.attributes[key] = *value;
  }
  if (amend.decider && amend.new_length > amend.length) {
    array.layout.set_length(amend.new_length);
    if (array.reservation.end <= std::max(amend.cleared, amend.new_length)) array.reservation = {};
  }
  return array;
}

const ArrayInfo* Directory::find(ArrayId array) const {
  const auto found = index_.names.find(array);
  return found == index_.names.end() ? nullptr : &entries_.at(found->second).array;
}

std::map<ArrayId, ReadLengths::Array> Directory::lengths_of(const std::set<ArrayId>& arrays) const {
  std::map<ArrayId, ReadLengths::Array> lengths;
  for (const ArrayId id : arrays) {
    const ArrayInfo* array = find(id);
    if (array == nullptr) continue;
    const LayoutSpec& layout = array->layout;
    ReadLengths::Array& found = lengths[id];
    found.settled = {layout.length(), layout.block[kMaxRank - layout.rank],
                     array->with_length(std::max(layout.length(), array->reservation.end)).layout,
                     array->type};
    if (const Claim* claim = claim_on(id))
      found.growth = {claim->amend.new_length, *claim->amend.decider, claim->user};
  }
  return lengths;
}

std::map<ArrayId, LayoutSpec> Directory::layouts_of(const std::set<ArrayId>& arrays) const {
  std::map<ArrayId, LayoutSpec> layouts;
  for (const ArrayId array : arrays) {
    if (const ArrayInfo* held = find(array)) layouts[array] = held->layout;
    if (const auto heir = heir_of(array)) layouts[array] = find(*heir)->layout;
    if (const auto heir = removals_.heirs.latest().find(array);
        heir != removals_.heirs.latest().end())
      layouts[array] = find(heir->second)->layout;
  }
  return layouts;
}

Status Directory::check(const Amend& amend, const Origin& origin) const {
  const ArrayInfo* held = find(amend.array);
  if (held == nullptr) return fault(Code::kConflict, "another program removed it meanwhile");
  if (Status status = check_owned(held->name, origin); !status.ok()) return status;
  if (Status status = check_sound(held->name); !status.ok()) return status;
  if (Status status = check_changeable(held->name); !status.ok()) return status;
  if (held->layout.length() != amend.length)
    return fault(Code::kConflict, "another program extended \"{}\" meanwhile", held->name);
  if (Status status = check_expected(*held, amend.expected); !status.ok()) return status;
  for (const ArrayId input : amend.inputs.arrays) {
    if (find(input) == nullptr || grants_.at(input).right_of(origin.user) == Right::none)
      return array_is_gone();
  }
  if (amend.new_length > amend.length &&
      (!held->layout.can_grow() || held->with_length(amend.new_length).size_overflows()))
    return fault(Code::kInvalid, "\"{}\" can't be extended so", held->name);
  if (amend.new_length > amend.length && amend.cleared < held->reservation.end) {
    return fault(Code::kConflict, "the catalog went back while \"{}\" was being extended",
                 held->name);
  }
  return check_room(*held, amended(*held, amend));
}

void Directory::take_stock(std::uint64_t epoch, const std::map<ArrayId, BlockNumber>& holdings) {
  later_.stock_epoch = std::max(later_.stock_epoch, epoch);
  for (const auto& [array, end] : holdings) {
    if (grants_.contains(array)) continue;
    runs_.recall(array);
    dropping_.insert(array);
  }
  for (auto& [name, entry] : entries_) {
    ArrayInfo& array = entry.array;
    const auto end = holdings.find(array.id);
    if (end == holdings.end() || !array.layout.can_grow()) continue;
    const std::optional<Index> length = length_to_hold(array, end->second);
    if (length > std::max(array.layout.length(), array.reservation.end)) {
      array.reservation = {"lost", *length};
      index_.touch(name);
    }
  }
}

void Directory::finish_removals(const RangeSet& dropped, const std::map<ArrayId, ArrayId>& heirs,
                                std::uint32_t deleted_s) {
  std::map<std::string, ArrayId> arrays;
  for (const auto& [name, entry] : entries_) {
    if (dropped.contains(number(entry.array.id))) arrays[name] = entry.array.id;
  }
  for (const auto& [name, array] : arrays) {
    const auto heir = heirs.find(array);
    if (heir == heirs.end() || grants_.contains(heir->second) || !entries_.contains(name)) {
      remove(name, {});
      continue;
    }
    runs_.recall(heir->second);
    // Each group may have got to another of the array's IDs.
    for (const auto& [earlier, latest] : heirs) {
      if (latest != heir->second) continue;
      runs_.recall(earlier);
      dropping_.insert(earlier);
      deleted_.heirs[earlier] = latest;
      removals_.heirs.add(earlier, latest);
    }
    keep_as(heir->second, name, {.now_s = now_s(), .deleted_s = deleted_s});
  }
}

void Directory::amend(const Amend& amend, const Origin& origin) {
  if (amend.decider) {
    outdate_copies_of(*find(amend.array));
    later_.claims[amend.array] = {amend, origin.user};
    index_.touch(reference_in(amend.changes));
  } else {
    carry_out(amend);
  }
}

void Directory::conclude(ArrayId array, const CallId& transaction, bool committed) {
  const Claim* claim = claim_on(array);
  if (claim == nullptr || claim->amend.decider->transaction != transaction) return;
  const auto ended = later_.claims.extract(array);
  index_.touch(find(array)->name);
  index_.touch(reference_in(ended.mapped().amend.changes));
  if (committed) carry_out(ended.mapped().amend);
}

void Directory::carry_out(const Amend& amend) {
  ArrayInfo& held = entries_.at(find(amend.array)->name).array;
  const std::string earlier(reference_in(held.attributes));
  replace(held, amended(held, amend));
  if (amend.foreign.has_steps) ledgers_.note_foreign_steps(held.id);
  if (earlier != reference_in(held.attributes)) release(earlier, held.id);
}

const Claim* Directory::claim_on(ArrayId array) const {
  const auto found = later_.claims.find(array);
  return found == later_.claims.end() ? nullptr : &found->second;
}

std::optional<ArrayId> Directory::claimed_against(const Edit& edit, const Origin& origin) const {
  if (const auto* amend = std::get_if<Amend>(&edit)) {
    const Claim* claim = claim_on(amend->array);
    // A step claims again only when its earlier attempt to commit has failed.
    const bool is_retry = claim != nullptr && amend->decider && claim->user == origin.user &&
                          claim->amend.decider->step == amend->decider->step;
    if (claim != nullptr && !is_retry) return amend->array;
  } else if (const auto* change = std::get_if<SetAttributes>(&edit)) {
    const auto found = entries_.find(change->name);
    if (found != entries_.end() && claim_on(found->second.array.id) != nullptr)
      return found->second.array.id;
  } else if (const auto* accept = std::get_if<Accept>(&edit)) {
    if (claim_on(accept->array) != nullptr) return accept->array;
  } else if (const auto* publish = std::get_if<Publish>(&edit)) {
    for (const auto& [array, length] : publish->replacing.lengths)
      if (claim_on(array) != nullptr) return array;
    for (const auto& [array, claim] : later_.claims) {
      for (const ArrayId input : claim.amend.inputs.arrays)
        if (publish->replacing.lengths.contains(input)) return array;
    }
    for (const auto& [name, seen] : publish->terms.premises.names)
      if (const auto array = open(name, origin.user); array.ok() && claim_on(array->id) != nullptr)
        return array->id;
  } else if (const auto* start = std::get_if<StartCopy>(&edit)) {
    for (const auto& [array, claim] : later_.claims) {
      if (Selection(start->from, start->old_names.are_known && start->from == find(array)->name)
              .includes(find(array)->name, false) &&
          grants_.at(array).right_of(origin.user) != Right::none)
        return array;
    }
  } else if (const auto* removal = std::get_if<Remove>(&edit)) {
    // Its outcome says which coordinates are in use, and how long the array is that is kept.
    const bool keeps = origin.deleted_s != 0 && !removal->manner.is_final;
    const auto removed = entries_.find(removal->name);
    for (const auto& [array, claim] : later_.claims) {
      if (removed != entries_.end() && claim.amend.inputs.arrays.contains(removed->second.array.id))
        return array;
      if (keeps && find(array)->name == removal->name) return array;
      if (reference_in(claim.amend.changes) == removal->name ||
          reference_in(find(array)->attributes) == removal->name)
        return array;
    }
  }
  return std::nullopt;
}

}  // namespace tarn::catalog
