#include "node/identity.hpp"

#include <fcntl.h>

#include "store/storage/checksum.hpp"

namespace tarn::node {

// The mark is the name of an empty file, which a crash can't tear and a bad sector can't alter.
Status claim_folder(const os::Path& folder, std::uint64_t cluster, NodeId node,
                    const catalog::ClusterMap& first) {
  constexpr std::string_view kStart = "i-am-";
  constexpr std::string_view kPlacement = "-placement-";
  const Buffer placement = wire::encode_flat(std::tie(first.catalog, first.groups));
  const std::string owner = fmt::format("node-{}-of-cluster-{:016x}", number(node), cluster);
  const std::string mark = fmt::format("{}{}{}{:016x}", kStart, owner, kPlacement,
                                       storage::checksum_of(placement.bytes()));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kStart) || name == mark) continue;
    const std::string found = name.substr(kStart.size(), name.find(kPlacement) - kStart.size());
    if (found != owner) {
      return fault(Code::kInvalid,
                   "{} holds the data of {}, not of {}. Nothing changed; give this node its own "
                   "folder, or an empty one",
                   folder.string(), found, owner);
    }
    return fault(Code::kInvalid,
                 "the nodes, machines or racks in cluster.toml are not those with which the data "
                 "in {} was placed. Nothing changed; put the file back as it was",
                 folder.string());
  }
  if (error) return os::system_fault(error.value(), "list " + folder.string());
  return os::open(folder / mark, O_WRONLY | O_CREAT).status();
}

}  // namespace tarn::node
