// What the groups know of named steps: their records, and the receipts beside their writes.
#pragma once

#include "store/blocks/protocol.hpp"
#include "store/blocks/steps.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// An array, and the groups that have or had its blocks.
struct Placed {
  ArrayId array{};
  std::vector<GroupId> groups;

  static Placed of(const catalog::ArrayInfo& array, const catalog::ClusterMap& map);
  RangeSet group_numbers() const;
  // That is enough for a receipt that no record looks for.
  Placed in_one_group() const { return groups.empty() ? *this : Placed{array, {groups.front()}}; }
};

// The groups that now have these groups' blocks.
std::vector<GroupId> heirs_of(const catalog::ClusterMap& map, const RangeSet& groups);

// A step from Python also saves a tiny array, its *mark*, which a user removes to have it run
// again. This and the step's name make up its name, unless another array has that.
inline constexpr const char* kMarksPrefix = "steps/";
bool may_be_mark(const catalog::ArrayInfo& array);

using ReceiptKeys = std::set<blocks::Receipts::Key>;

// As Client::use_of_name, and Client::settle for a name.
void use_of_name(Cluster& cluster, const std::string& name, Done<blocks::NameRecord> done);
void settle_name(Cluster& cluster, const std::string& name, Done<bool> done);

// The recorded step is whole if the answers to these are all yes.
std::vector<blocks::HasWrites> questions_about(const std::string& name,
                                               const blocks::NameRecord& record,
                                               const catalog::ClusterMap& map);

// Each sends its message of blocks/steps.hpp to all the groups, or to their heirs.
void find_receipts(Cluster& cluster, const std::string& name, const std::vector<Placed>& arrays,
                   Done<blocks::FindReceipts::Reply> done);
void add_receipts(Cluster& cluster, const Placed& array, ReceiptKeys keys, Done<> done);
void resume_steps(Cluster& cluster, const Placed& array, Done<> done,
                  bool only_from_restore = false);
// A group that has no index in `at` gives its latest.
void read_receipts(Cluster& cluster, const Placed& array, const std::map<GroupId, LogIndex>& at,
                   Done<ReceiptKeys> done);

}  // namespace tarn::store
