// Lists, verifies and prunes backups.
#include <fmt/chrono.h>

#include "cli/backup/actions.hpp"
#include "cli/survey.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::cli {
namespace {

// The files that some backups need, and what is wrong with them.
class Inspection {
 public:
  Inspection(Crew& crew, bool only_sizes) : crew_(crew), only_sizes_(only_sizes) {}

  // Gives what is wrong with the backup. A file that several need is looked at once.
  Result<std::set<std::string>> add(backup::Number number) {
    const auto manifest = crew_.run(backup::order::ReadManifest{number});
    if (manifest.code() == Code::kCorrupt) return std::set{manifest.status().message};
    if (!manifest.ok()) return manifest.status();
    std::vector<backup::order::ListPacks> indices;
    for (const auto& [group, index] : manifest->indices) {
      indices.push_back({index});
      damage_[index];
    }
    const auto listed = crew_.run_all(indices);
    if (!listed.ok()) return listed.status();
    std::set<std::string> findings;
    std::set<backup::FileId> packs;
    for (const backup::order::ListPacks::Reply& reply : *listed) {
      findings.insert(reply.damage.message);
      packs.insert(reply.packs.begin(), reply.packs.end());
    }
    if (Status checked = check(packs, number); !checked.ok()) return checked;
    for (const backup::FileId& pack : packs) findings.insert(damage_.at(pack));
    findings.erase("");
    return findings;
  }

  std::set<backup::FileId> files() const {
    std::set<backup::FileId> all;
    for (const auto& [file, damage] : damage_) all.insert(all.end(), file);
    return all;
  }

 private:
  Status check(const std::set<backup::FileId>& packs, backup::Number number) {
    const std::size_t packs_in_order = only_sizes_ ? 256 : 8;
    std::vector<backup::order::CheckPacks> orders;
    for (const backup::FileId& pack : packs) {
      if (damage_.contains(pack)) continue;
      if (orders.empty() || orders.back().packs.size() == packs_in_order)
        orders.push_back({.only_sizes = only_sizes_});
      orders.back().packs.push_back(pack);
    }
    const auto replies = crew_.run_all(orders, fmt::format("Checking backup {}", number));
    if (!replies.ok()) return replies.status();
    for (std::size_t k = 0; k < orders.size(); ++k) {
      for (std::size_t j = 0; j < orders[k].packs.size(); ++j)
        damage_[orders[k].packs[j]] = (*replies)[k].at(j);
    }
    return {};
  }

  Crew& crew_;
  bool only_sizes_;
  std::map<backup::FileId, std::string> damage_;  // Empty for one that is whole.
};

Status list_arrays_of(Crew& crew, backup::Number number) {
  const auto manifest = crew.run(backup::order::ReadManifest{number});
  if (!manifest.ok()) return manifest.status();
  fmt::print("{:<16} {:>12}  {}\n", "OWNER", "SIZE", "NAME");
  for (const catalog::ArrayInfo& array : manifest->contents.arrays) {
    if (catalog::is_coordinates(array.name)) continue;
    fmt::print("{:<16} {:>12}  {}\n", array.owner.empty() ? "(operator)" : array.owner,
               format_bytes(catalog::bytes_of(array)), array.name);
  }
  return {};
}

}  // namespace

std::string time_of(const backup::Manifest& manifest) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(manifest.taken_s)));
}

std::string count_of(const std::vector<catalog::ArrayInfo>& arrays) {
  const auto count = std::ranges::count_if(
      arrays, [](const catalog::ArrayInfo& array) { return !catalog::is_coordinates(array.name); });
  return fmt::format("{} array{}", count, count == 1 ? "" : "s");
}

Result<std::set<backup::Number>> find_backups(Crew& crew, std::optional<backup::Number> only) {
  const auto found = crew.run(backup::order::Survey{});
  if (!found.ok()) return found.status();
  if (found->complete.empty())
    return fault(Code::kNotFound, "the nodes find no complete backup in {}", crew.folder());
  if (!only) return found->complete;
  if (found->complete.contains(*only)) return std::set{*only};
  return fault(Code::kNotFound, "{} has no backup {}. `tarn backup --list` shows those that it has",
               crew.folder(), *only);
}

Status list_backups(Crew& crew, std::optional<backup::Number> only) {
  const auto numbers = find_backups(crew, only);
  if (!numbers.ok()) return numbers.status();
  if (only) return list_arrays_of(crew, *only);
  fmt::print("{:>6}  {:<23} {:>12}  {}\n", "BACKUP", "AS OF", "ENCODED", "HOLDS");
  for (const backup::Number number : *numbers) {
    const auto manifest = crew.run(backup::order::ReadManifest{number});
    if (manifest.ok()) {
      fmt::print("{:>6}  {} {:>12}  {}\n", number, time_of(*manifest),
                 format_bytes(manifest->bytes), count_of(manifest->contents.arrays));
    } else if (manifest.code() == Code::kCorrupt) {
      fmt::print("{:>6}  {}\n", number, manifest.status().message);
    } else {
      return manifest.status();
    }
  }
  return {};
}

Status verify_backups(Crew& crew, std::optional<backup::Number> only) {
  const auto numbers = find_backups(crew, only);
  if (!numbers.ok()) return numbers.status();
  Inspection inspection(crew, false);
  std::set<std::string> all;
  for (const backup::Number number : *numbers) {
    auto findings = inspection.add(number);
    if (!findings.ok()) return findings.status();
    fmt::print("Backup {} is {}.\n", number, findings->empty() ? "whole" : "damaged");
    all.merge(*findings);
  }
  if (all.empty()) return {};
  return fault(Code::kCorrupt,
               "found damage:\n  {}\nMove such files away, and the next backup will write their "
               "blocks again",
               fmt::join(all, "\n  "));
}

Status prune_backups(Crew& crew, std::size_t count) {
  const auto found = crew.run(backup::order::Survey{.takes_pulse = true});
  if (!found.ok()) return found.status();
  if (found->last == 0)
    return fault(Code::kNotFound, "the nodes find no backup in {}", crew.folder());
  backup::order::Prune order{.through = found->last - (found->is_running ? 1 : 0),
                             .kept = found->complete};
  while (order.kept.size() > count) order.removed.insert(order.kept.extract(order.kept.begin()));
  Inspection inspection(crew, true);
  for (const backup::Number number : order.kept) {
    const auto findings = inspection.add(number);
    if (!findings.ok()) return findings.status();
    if (findings->empty()) continue;
    return fault(Code::kCorrupt, "backup {} would be kept, but {}. Nothing was deleted", number,
                 *findings->begin());
  }
  order.needed = inspection.files();
  const auto freed = order.through == 0 ? std::uint64_t{0} : crew.run(order);
  if (!freed.ok()) return freed.status();
  fmt::print("Kept {} of {} backups, and freed {}.\n", order.kept.size(), found->complete.size(),
             format_bytes(*freed));
  return {};
}

}  // namespace tarn::cli
