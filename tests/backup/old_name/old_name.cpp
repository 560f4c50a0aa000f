// usage: backup-old-name CLUSTER_FILE FROM TO
// Renames an array as the library of release 0.3.0 did, which allowed an @ in any name.
#include "cli/store_connection.hpp"

int main(int count, char** words) {
  if (count != 4) return 2;
  const auto store = tarn::cli::StoreConnection::open(words[1]);
  const std::string from = words[2];
  const std::string to = words[3];
  return store.ok() && (*store)->ask(&tarn::store::Client::rename, from, to).ok() ? 0 : 1;
}
