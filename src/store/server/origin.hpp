// Tells a store from its copies, by an empty file whose name has the folder's origin. In a copy
// that name is wrong, until all its replicas have caught up or the operator has adopted it.
#pragma once

#include "store/replication/host.hpp"

namespace tarn::server {

using replication::Provenance;

// From the names of a store's files, so that the store need not be opened.
Provenance provenance_by(const std::vector<std::string>& names, storage::Origin origin);

// These block.
Result<Provenance> provenance_of(storage::Disk& disk);
Status make_original(storage::Disk& disk);

}  // namespace tarn::server
