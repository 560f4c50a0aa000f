#include "node/identity.hpp"

#include <fcntl.h>

#include "node/folder.hpp"
#include "node/workers_folder.hpp"
#include "store/storage/checksum.hpp"
#include "store/storage/tenancy.hpp"

namespace tarn::node {

Status check_not_foreign(const os::Path& folder) {
  std::error_code error;
  if (find_mark(folder)) return {};
  const bool has_store =
      std::filesystem::exists(folder / kStoreFolder / storage::Tenancy::kLockName, error) ||
      has_blobs(folder);
  for (const std::string_view part : {kStoreFolder, kWorkersFolder}) {
    for (std::filesystem::directory_iterator entry(folder / part, error); entry != end(entry);
         entry.increment(error)) {
      if (part == kStoreFolder ? has_store || entry->path().filename() == "lost+found"
                               : is_workers_entry(*entry))
        continue;
      return fault(Code::kInvalid,
                   "{} is not a node's folder: it holds {}, which is not Tarn's. Nothing changed; "
                   "give this node its own folder, or an empty one",
                   folder.string(), entry->path().string());
    }
  }
  return {};
}

// The mark is the name of an empty file, which a crash can't tear and a bad sector can't alter.
Result<os::Descriptor> claim_folder(const os::Path& folder, std::uint64_t cluster, NodeId node,
                                    const catalog::ClusterMap& first) {
  if (Status own = check_owner(folder, cluster, node); !own.ok()) return own;
  const Buffer placement = wire::encode_flat(std::tie(first.catalog, first.groups));
  const std::string mark = fmt::format("{}{}{}{:016x}", kMarkPrefix, owner_name(cluster, node),
                                       kPlacementInfix, storage::checksum_of(placement.bytes()));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kMarkPrefix) || name == mark) continue;
    return fault(Code::kInvalid,
                 "the nodes, machines or racks in cluster.toml are not those with which the data "
                 "in {} was placed. Nothing changed; put the file back as it was",
                 folder.string());
  }
  if (error) return os::system_fault(error.value(), "list " + folder.string());
  auto opened = os::open(folder / mark, O_WRONLY | O_CREAT);
  if (!opened.ok() || os::try_lock(*opened, os::Lock::kExclusive)) return opened;
  return fault(Code::kBusy, "another node is running in {}", folder.string());
}

}  // namespace tarn::node
