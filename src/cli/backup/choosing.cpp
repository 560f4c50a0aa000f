#include "cli/backup/choosing.hpp"

#include "base/layout/layout.hpp"
#include "cli/survey.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/selection.hpp"

namespace tarn::cli {
namespace {

// The saved arrays are in order of name.
catalog::Selection selection_in(const Arrays& saved, const std::string& wanted) {
  const auto named = std::ranges::lower_bound(saved, wanted, {}, &catalog::ArrayInfo::name);
  return catalog::Selection(
      wanted, named != saved.end() && named->name == wanted && !named->standing.is_tag);
}

bool is_selected_by(const Arrays& saved, const std::string& wanted,
                    const catalog::ArrayInfo& array) {
  return selection_in(saved, wanted).includes(array.name, array.standing.is_tag);
}

Status check_selection(const Arrays& saved, const Selection& selection) {
  for (const std::string& wanted : selection.names) {
    if (std::ranges::none_of(saved, [&](const catalog::ArrayInfo& array) {
          return is_selected_by(saved, wanted, array) && !catalog::is_coordinates(array.name);
        }))
      return fault(Code::kNotFound, "the backup has no \"{}\"", wanted);
  }
  const std::string& to = selection.new_name;
  if (to.empty()) return {};
  if (selection.names.size() != 1 ||
      (selection_in(saved, selection.names.front()).is_prefix() && !to.ends_with('/')))
    return fault(Code::kInvalid, "--as gives a name to one array, or a prefix to one prefix");
  if (catalog::is_reserved(to) || to.find('@') != std::string::npos)
    return fault(Code::kInvalid, "no new array can be named \"{}\"", to);
  return {};
}

Result<catalog::LayoutSpec> layout_in(const catalog::ClusterMap& map,
                                      const catalog::LayoutSpec& old,
                                      const std::vector<catalog::LayoutSpec>& others) {
  Result<catalog::LayoutSpec> spec =
      layout::plan({old.rank, old.distribution, old.extents, old.block}, map.share_count(),
                   map.groups_per_share, others);
  // There the grid says which elements a block has.
  if (spec.ok() && old.distribution == Distribution::cyclic) spec->grid = old.grid;
  return spec;
}

std::map<std::string_view, std::uint64_t> usage_of(std::initializer_list<const Arrays*> lists) {
  std::vector<const catalog::ArrayInfo*> all;
  for (const Arrays* arrays : lists)
    for (const catalog::ArrayInfo& array : *arrays) all.push_back(&array);
  std::map<std::string_view, std::uint64_t> bytes;
  for (const auto& [payer, paid] : catalog::by_payer(all)) {
    catalog::Usage usage;
    for (const catalog::ArrayInfo* array : paid) usage.add(*array);
    bytes[payer] = usage.bytes();
  }
  return bytes;
}

}  // namespace

Result<Arrays> choose_arrays(const Arrays& saved, const Selection& selection,
                             const std::function<std::uint64_t()>& random) {
  if (Status status = check_selection(saved, selection); !status.ok()) return status;
  Arrays chosen;
  std::map<std::string, std::string, std::less<>> coordinates;  // Their old names, and their new.
  for (const catalog::ArrayInfo& array : saved) {
    const auto selects = [&](const std::string& name) {
      return is_selected_by(saved, name, array);
    };
    if (catalog::is_coordinates(array.name) ||
        (!selection.names.empty() && std::ranges::none_of(selection.names, selects)))
      continue;
    catalog::ArrayInfo& copy = chosen.emplace_back(array);
    if (!selection.new_name.empty()) {
      const bool was_tag = std::exchange(copy.standing.is_tag, false);
      copy.name = selection_in(saved, selection.names.front())
                      .moved(array.name, was_tag, selection.new_name);
    }
    if (Status status = catalog::check_name(copy.name); !status.ok()) return status;
    const std::string reference(catalog::reference_in(array.attributes));
    if (!catalog::is_coordinates(reference)) continue;
    const std::string fresh =
        fmt::format("{}{:016x}{:08x}", catalog::kCoordinatesPrefix, random(), random() >> 32);
    copy.attributes[catalog::kCoordinatesKey] = coordinates.emplace(reference, fresh).first->second;
  }
  for (const catalog::ArrayInfo& array : saved)
    if (coordinates.contains(array.name)) chosen.emplace_back(array).name = coordinates[array.name];
  return chosen;
}

// As in a program, each is laid beside the largest that has its axes. Arrays that lay together, as
// one does with its tags, are planned as the shortest of them and then grow.
Status lay_out(Arrays& chosen, const Arrays& present, const catalog::ClusterMap& map) {
  constexpr std::size_t kMostToLieBeside = 64;
  using Family = std::multimap<Index, catalog::LayoutSpec*>;  // By length.
  std::map<std::string, Family> families;
  for (catalog::ArrayInfo& array : chosen)
    families[backup::placement_of(array.layout)].emplace(array.layout.length(), &array.layout);
  std::multimap<Index, std::pair<const catalog::LayoutSpec*, Family>, std::greater<>> by_size;
  const auto add = [&](const catalog::LayoutSpec* longest, const Family& to_plan) {
    by_size.emplace(layout::Lattice{.count = longest->extents}.size(), std::pair(longest, to_plan));
  };
  for (const catalog::ArrayInfo& array : present) add(&array.layout, {});
  for (const auto& [placement, family] : families) add(family.rbegin()->second, family);

  std::vector<catalog::LayoutSpec> others;
  for (const auto& [elements, item] : by_size) {
    const auto& [longest, family] = item;
    if (!family.empty()) {
      const Result<catalog::LayoutSpec> planned = layout_in(map, *family.begin()->second, others);
      if (!planned.ok()) return planned.status();
      for (const auto& [length, spec] : family) (*spec = *planned).set_length(length);
    }
    if (others.size() < kMostToLieBeside && std::ranges::count(others, *longest) == 0)
      others.push_back(*longest);
  }
  return {};
}

Status check_quotas(const Arrays& chosen, const Arrays& present, const catalog::ClusterMap& map) {
  auto before = usage_of({&present});
  for (const auto& [owner, bytes] : usage_of({&present, &chosen})) {
    const auto user = map.users.find(std::string(owner));
    if (user == map.users.end() || bytes <= before[owner] ||
        bytes <= user->second.quota_bytes.value_or(bytes))
      continue;
    return fault(Code::kNoSpace, "the arrays of {} would take {}, and their quota is {}", owner,
                 format_bytes(bytes), format_bytes(*user->second.quota_bytes));
  }
  return {};
}

}  // namespace tarn::cli
