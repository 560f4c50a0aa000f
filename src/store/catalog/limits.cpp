#include "store/catalog/limits.hpp"

#include <algorithm>

#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::catalog {
namespace {

constexpr std::size_t kBytesPerAttribute = 16;
constexpr std::size_t kBytesPerArray = 256;
constexpr std::size_t kMaxLabelBytes = 255;
constexpr std::uint64_t kLeastBlockBytes = 4096;  // A page of each replica's disk.
// So that a quota holds arrays of just its size.
constexpr std::uint64_t kFreeOverheadBytes = std::uint64_t{1} << 20;

std::uint64_t capped_sum(std::uint64_t a, std::uint64_t b) {
  return a + std::min(b, UINT64_MAX - a);
}

std::size_t attribute_bytes(const ArrayInfo& array) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : array.attributes) {
    bytes += key.size() + value.size() + kBytesPerAttribute;
  }
  return bytes;
}

bool all_from(const Point<kMaxRank>& point, Index least) {
  return std::ranges::min(point) >= least;
}

bool well_formed(const Deal& deal) {
  return all_from(deal.cell, 0) && all_from(deal.cells, 1) && all_from(deal.brick, 1) &&
         deal.run >= 0;
}

bool well_formed(const LayoutSpec& layout) {
  return layout.rank >= 1 && layout.rank <= kMaxRank &&
         layout.distribution <= Distribution::cyclic && all_from(layout.extents, 0) &&
         all_from(layout.block, 1) && all_from(layout.grid, 1) && layout.shares >= 1 &&
         layout.groups_per_share >= 1 && well_formed(layout.deal);
}

Status check(const Create& create) {
  const ArrayInfo& array = create.array;
  if (Status status = check_name(array.name); !status.ok()) return status;
  if (array.type > ElementType::float64 || !well_formed(array.layout)) {
    return fault(Code::kInvalid, "cannot create \"{}\": its type or layout is malformed",
                 array.name);
  }
  if (array.size_overflows()) {
    return fault(Code::kLimit,
                 "cannot create \"{}\": its size in bytes overflows 63 bits. Check its extents",
                 array.name);
  }
  return check_attributes(array);
}

Status check(const SetAttributes& change) {
  if (change.extend) return fault(Code::kInvalid, "an extension of an array is malformed");
  ArrayInfo array{.name = change.name};
  for (const auto& [key, value] : change.changes) array.attributes[key] = value.value_or("");
  const Status name = check_name(change.name);
  return name.ok() ? check_attributes(array) : name;
}

Status check(const Remove& remove) { return check_name(remove.name); }

Status check(const Accept& accept) { return check_name(accept.name); }

Status check(const Rename& rename) {
  const Status from = check_name(rename.from);
  return from.ok() ? check_name(rename.to) : from;
}

Status check(const NamedStep& step) {
  if (step.name.size() <= kMaxNameBytes) return {};
  return fault(Code::kLimit, "a step's name may have {} bytes", kMaxNameBytes);
}

Status check(const SaveStep& save) { return check(save.step); }

Status check(const ChangeJob& change) {
  if (change.kind <= ChangeJob::Kind::kRelease) return check(NamedStep{change.subject});
  return fault(Code::kInvalid, "a change to a job is malformed");
}

Status check(const Publish& publish) {
  if (Status status = check(publish.step); !status.ok()) return status;
  for (const Rename& rename : publish.renames) {
    if (!is_pending(rename.from))
      return fault(Code::kInvalid, "only unfinished arrays can be renamed together");
    if (Status status = check(rename); !status.ok()) return status;
  }
  return {};
}

Status check(const Reinstate& reinstate) {
  Publish same;
  for (const Reinstate::Array& array : reinstate.arrays)
    same.renames.push_back({array.pending, array.name});
  return check(same);
}

Status check_move(const std::string& from, const std::optional<std::string>& to) {
  if (Status status = check_name(from); !status.ok() || !to) return status;
  if (Status status = Selection(from, true).check_target(to); !status.ok()) return status;
  return check_name(*to);
}

Status check(const StartCopy& start) {
  const Status tag = start.tag ? check_tag(*start.tag) : check_untagged(start.to.value_or(""));
  return tag.ok() ? check_move(start.from, start.to) : tag;
}

Status check(const EndCopy& /*end*/) { return {}; }

Status check(const Undelete& undelete) { return check_move(undelete.from, undelete.to); }

Status check(const Amend& amend) {
  const bool has_bad_step =
      amend.decider && (amend.decider->step.empty() || amend.decider->step.size() > kMaxLabelBytes);
  if (amend.length < 0 || amend.new_length < amend.length || has_bad_step)
    return fault(Code::kInvalid, "an extension of an array is malformed");
  ArrayInfo array{.name = "the array"};
  for (const auto& [key, value] : amend.changes) array.attributes[key] = value.value_or("");
  return check_attributes(array);
}

Status check(const ChangeMembers& change) {
  for (const Member& member : change.added()) {
    if (std::max({member.host.size(), member.machine.size(), member.rack.size()}) >
        kMaxLabelBytes) {
      return fault(Code::kLimit, "cannot add node {}: a host, machine or rack may have {} bytes",
                   number(member.id), kMaxLabelBytes);
    }
  }
  return {};
}

Status check_user(const std::string& user) {
  if (!user.empty() && user.size() <= kMaxLabelBytes) return {};
  return fault(Code::kInvalid, "a user's name can't be empty, or have over {} bytes",
               kMaxLabelBytes);
}

Status check(const Share& share) {
  if (share.right > Right::write) return fault(Code::kInvalid, "there is no such right");
  for (const std::string& user : share.users())
    if (Status status = check_user(user); !status.ok()) return status;
  return check_name(share.name);
}

Status check(const ChangeUser& change) {
  if (change.kind > ChangeUser::Kind::kSetClass ||
      change.granted.highest > ProgramClass::kReserved || change.user == kEverybody) {
    return fault(Code::kInvalid, "a change to a user is malformed");
  }
  return check_user(change.user);
}

}  // namespace

Status check_name(std::string_view name) {
  if (name.empty()) return fault(Code::kInvalid, "an array's name can't be empty");
  if (name.size() > kMaxNameBytes) {
    return fault(Code::kLimit, "an array's name may have {} bytes, and this one has {}",
                 kMaxNameBytes, name.size());
  }
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7f; };
  if (std::ranges::any_of(name, is_control)) {
    return fault(Code::kInvalid, "an array's name can't hold a control character");
  }
  return {};
}

Status check_tag(std::string_view tag) {
  if (!tag.empty() && tag.find_first_of("@/") == std::string_view::npos) return check_name(tag);
  return fault(Code::kInvalid, "a tag is a word such as paper-2027, with no @ or /");
}

Status check_attributes(const ArrayInfo& array) {
  if (attribute_bytes(array) <= kMaxAttributeBytes) return {};
  return fault(
      Code::kLimit,
      "the attributes of \"{}\" would take {} bytes, and the limit is {}. Keep large values "
      "in an array of their own",
      array.name, attribute_bytes(array), kMaxAttributeBytes);
}

Status no_array_under(const std::string& prefix) {
  return fault(Code::kNotFound, "you have no array under \"{}\"", prefix);
}

Status no_room_in_catalog(const std::string& name) {
  return fault(
      Code::kLimit,
      "there is no room for \"{}\": the names and attributes of all arrays may take {} MiB. "
      "Remove some arrays",
      name, kMaxCatalogBytes >> 20);
}

Status check_edit(const Edit& edit) {
  return std::visit([](const auto& alternative) { return check(alternative); }, edit);
}

std::uint64_t bytes_of(const ArrayInfo& array) {
  std::uint64_t bytes = size_of(array.type);
  for (const Index extent : array.layout.extents) bytes *= extent;
  return bytes;
}

std::map<std::string_view, std::vector<const ArrayInfo*>> by_payer(
    const std::vector<const ArrayInfo*>& arrays) {
  std::map<std::string_view, std::set<std::string_view>> holders;
  for (const ArrayInfo* array : arrays) {
    const std::string_view reference = reference_in(array->attributes);
    if (is_coordinates(reference)) holders[reference].insert(array->owner);
  }
  std::map<std::string_view, std::vector<const ArrayInfo*>> paid;
  for (const ArrayInfo* array : arrays) {
    const auto users = holders.find(array->name);
    const bool is_owners = users == holders.end() || users->second.contains(array->owner);
    paid[is_owners ? std::string_view(array->owner) : *users->second.begin()].push_back(array);
  }
  return paid;
}

void Usage::add(const ArrayInfo& array) {
  std::uint64_t blocks = 1;  // There are no more than elements, so this can't overflow.
  for (int axis = 0; axis < kMaxRank; ++axis) {
    const Index extent = array.layout.extents[axis];
    blocks *= extent == 0 ? 0 : (extent - 1) / array.layout.block[axis] + 1;
  }
  const std::uint64_t pages = std::min(blocks, UINT64_MAX / kLeastBlockBytes) * kLeastBlockBytes;
  elements_ = capped_sum(elements_, bytes_of(array));
  overhead_ = capped_sum(overhead_, weight_of(array));
  overhead_ = capped_sum(overhead_, pages - std::min(pages, bytes_of(array)));
}

std::uint64_t Usage::bytes() const {
  return capped_sum(elements_, overhead_ - std::min(overhead_, kFreeOverheadBytes));
}

std::size_t weight_of(const ArrayInfo& array) {
  return kBytesPerArray + array.name.size() + array.owner.size() + attribute_bytes(array);
}

}  // namespace tarn::catalog
