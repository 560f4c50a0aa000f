#include "cli/backup/inspection.hpp"

namespace tarn::cli {

// A prune deletes the manifest first.
Result<std::set<std::string>> Inspection::add(const Shelf& shelf, backup::Number number) {
  auto findings = find_damage(shelf, number);
  if (!findings.ok() || findings->empty()) return findings;
  const auto now = crew_.run(backup::order::Survey{});
  if (!now.ok()) return now.status();
  if (now->complete.contains(number)) return findings;
  return fault(Code::kConflict, "backup {} has been pruned meanwhile", number);
}

Result<std::set<std::string>> Inspection::find_damage(const Shelf& shelf, backup::Number number) {
  const Shelf::Backup& one = shelf.backups().at(number);
  if (!one.damage.ok()) return std::set{one.damage.message};
  std::vector<backup::order::ListPacks> indices;
  indices.reserve(one.manifest.indices.size());
  for (const auto& [group, index] : one.manifest.indices) indices.push_back({index});
  const auto listed = crew_.run_all(indices);
  if (!listed.ok()) return listed.status();
  std::set<std::string> findings{one.flaw.message};
  std::set packs(one.manifest.later.parts.begin(), one.manifest.later.parts.end());
  for (std::size_t k = 0; k < indices.size(); ++k) {
    const backup::order::ListPacks::Reply& reply = (*listed)[k];
    findings.insert(files_[indices[k].index] = reply.damage.message);
    packs.insert(reply.packs.begin(), reply.packs.end());
  }
  if (Status checked = check(packs, number); !checked.ok()) return checked;
  for (const backup::FileId& pack : packs) findings.insert(files_.at(pack));
  findings.erase("");
  return findings;
}

Status Inspection::check(const std::set<backup::FileId>& packs, backup::Number number) {
  const std::size_t packs_in_order = only_sizes_ ? 256 : 8;
  std::vector<backup::order::CheckPacks> orders;
  for (const backup::FileId& pack : packs) {
    if (files_.contains(pack)) continue;
    if (orders.empty() || orders.back().packs.size() == packs_in_order)
      orders.push_back({.only_sizes = only_sizes_});
    orders.back().packs.push_back(pack);
  }
  const auto replies = crew_.run_all(orders, fmt::format("Checking backup {}", number));
  if (!replies.ok()) return replies.status();
  for (std::size_t k = 0; k < orders.size(); ++k) {
    for (std::size_t j = 0; j < orders[k].packs.size(); ++j)
      files_[orders[k].packs[j]] = (*replies)[k].at(j);
  }
  return {};
}

}  // namespace tarn::cli
