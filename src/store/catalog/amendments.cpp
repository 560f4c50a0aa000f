// The part of Directory that lengthens arrays and replaces their coordinates.
#include "store/catalog/directory.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::catalog {

ArrayInfo amended(ArrayInfo array, const Amend& amend) {
  for (const auto& [key, value] : amend.changes) {
    array.attributes.erase(key);
    if (value) array.attributes[key] = *value;
  }
  if (amend.decider && amend.new_length > amend.length) {
    array.layout.set_length(amend.new_length);
    array.reservation = {};
  }
  return array;
}

const ArrayInfo* Directory::find(ArrayId array) const {
  const auto found = std::ranges::find_if(
      entries_, [&](const auto& item) { return item.second.array.id == array; });
  return found == entries_.end() ? nullptr : &found->second.array;
}

Status Directory::check(const Amend& amend, const Origin& origin) const {
  const ArrayInfo* held = find(amend.array);
  if (held == nullptr) return fault(Code::kConflict, "another program removed it meanwhile");
  if (Status status = check_owned(held->name, origin); !status.ok()) return status;
  if (held->layout.length() != amend.length)
    return fault(Code::kConflict, "another program extended \"{}\" meanwhile", held->name);
  if (Status status = check_expected(*held, amend.expected); !status.ok()) return status;
  if (amend.new_length > amend.length &&
      (!held->layout.can_grow() || held->with_length(amend.new_length).size_overflows()))
    return fault(Code::kInvalid, "\"{}\" can't be extended so", held->name);
  return check_room(*held, amended(*held, amend));
}

void Directory::amend(const Amend& amend, const Origin& origin) {
  if (amend.decider) {
    later_.claims[amend.array] = {amend, origin.user};
  } else {
    carry_out(amend);
  }
}

void Directory::conclude(ArrayId array, const CallId& transaction, bool committed) {
  const Claim* claim = claim_on(array);
  if (claim == nullptr || claim->amend.decider->transaction != transaction) return;
  const auto ended = later_.claims.extract(array);
  if (committed) carry_out(ended.mapped().amend);
}

void Directory::carry_out(const Amend& amend) {
  ArrayInfo& held = entries_.at(find(amend.array)->name).array;
  const std::string earlier(reference_in(held.attributes));
  replace(held, amended(held, amend));
  if (earlier != reference_in(held.attributes)) release(earlier);
}

const Claim* Directory::claim_on(ArrayId array) const {
  const auto found = later_.claims.find(array);
  return found == later_.claims.end() ? nullptr : &found->second;
}

std::optional<ArrayId> Directory::claimed_against(const Edit& edit, const std::string& user) const {
  if (const auto* amend = std::get_if<Amend>(&edit)) {
    const Claim* claim = claim_on(amend->array);
    // A step claims again only when its earlier attempt to commit has failed.
    const bool is_retry = claim != nullptr && amend->decider && claim->user == user &&
                          claim->amend.decider->step == amend->decider->step;
    if (claim != nullptr && !is_retry) return amend->array;
  } else if (const auto* change = std::get_if<SetAttributes>(&edit)) {
    const auto found = entries_.find(change->name);
    if (found != entries_.end() && claim_on(found->second.array.id) != nullptr)
      return found->second.array.id;
  } else if (const auto* removal = std::get_if<Remove>(&edit)) {
    // Its outcome says which coordinates are in use.
    for (const auto& [array, claim] : later_.claims) {
      if (reference_in(claim.amend.changes) == removal->name ||
          reference_in(find(array)->attributes) == removal->name)
        return array;
    }
  }
  return std::nullopt;
}

}  // namespace tarn::catalog
