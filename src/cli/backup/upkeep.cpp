// Lists and verifies backups.
#include "cli/backup/actions.hpp"
#include "cli/backup/inspection.hpp"
#include "cli/survey.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/limits.hpp"

namespace tarn::cli {
namespace {

Status list_arrays_of(Crew& crew, backup::Number number) {
  const auto manifest = read_manifest(crew, number);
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

Status list_backups(Crew& crew, std::optional<backup::Number> only) {
  const Result<Shelf> shelf = Shelf::find(crew, only);
  if (!shelf.ok()) return shelf.status();
  if (only) return list_arrays_of(crew, *only);
  fmt::print("{:>6}  {:<23} {:>12}  {:<9} {}\n", "BACKUP", "AS OF", "ENCODED", "CLUSTER", "HOLDS");
  std::map<backup::Author, std::string> clusters{{shelf->self(), "this"}};
  for (const auto& [number, one] : shelf->backups()) {
    if (!one.author) {
      fmt::print("{:>6}  {}\n", number, one.damage.message);
      continue;
    }
    clusters.emplace(*one.author, fmt::format("other-{}", clusters.size()));
    fmt::print("{:>6}  {} {:>12}  {:<9} {}\n", number, time_of(one.manifest),
               format_bytes(one.manifest.bytes), clusters.at(*one.author),
               count_of(one.manifest.later.arrays));
  }
  return {};
}

Status verify_backups(Crew& crew, std::optional<backup::Number> only) {
  const Result<Shelf> shelf = Shelf::find(crew, only);
  if (!shelf.ok()) return shelf.status();
  Inspection inspection(crew, false);
  std::set<std::string> all;
  for (const auto& [number, one] : shelf->backups()) {
    if (number != only.value_or(number)) continue;
    auto findings = inspection.add(*shelf, number);
    if (findings.code() == Code::kConflict && !only) {
      fmt::print("Backup {} has been pruned meanwhile.\n", number);
      continue;
    }
    if (!findings.ok()) return findings.status();
    fmt::print("Backup {} is {}.\n", number, findings->empty() ? "whole" : "damaged");
    all.merge(*findings);
  }
  if (all.empty()) return {};
  return fault(Code::kCorrupt,
               "found damage:\n  {}\nTake a new backup, without --sizes-only. It will use none of "
               "these files",
               fmt::join(all, "\n  "));
}

}  // namespace tarn::cli
