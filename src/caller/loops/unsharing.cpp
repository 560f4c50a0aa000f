#include "caller/loops/unsharing.hpp"

#include "store/server/uninformed.hpp"

namespace tarn::loops {

void warn_of_uninformed_nodes(Connection& connection, const std::string& array) {
  const auto asked =
      connection.ask<std::string>([&](store::Client& store, const Done<std::string>& done) {
        store.refresh_map([&, done](const Result<Nothing>& refreshed) {
          refreshed.ok() ? server::describe_uninformed(connection.transport(), store.map(), done)
                         : done(refreshed.status());
        });
      });
  const std::string warning =
      asked.ok() ? *asked : "No node has confirmed it: " + asked.status().message;
  if (!warning.empty()) fmt::print(stderr, "tarn: sharing \"{}\": {}\n", array, warning);
}

}  // namespace tarn::loops
