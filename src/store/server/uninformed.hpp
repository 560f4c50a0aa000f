// Which nodes may still grant a right that has been taken away.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "store/catalog/records.hpp"
#include "store/server/protocol.hpp"

namespace tarn::server {

// Gives a sentence that names the members that don't confirm that they have heard of the map's last
// lowering of a right, or nothing if all do.
inline void describe_uninformed(net::Transport& transport, const catalog::ClusterMap& map,
                                Done<std::string> done) {
  std::vector<net::Request> requests;
  std::vector<std::uint32_t> members;
  for (const catalog::Member& member : map.members) {
    requests.push_back(net::request({member.id}, GetStatus{}));
    members.push_back(number(member.id));
  }
  struct Tally {
    std::size_t replies = 0;
    std::set<std::uint32_t> uninformed;
  };
  transport.call_each(
      std::move(requests), {std::chrono::seconds(2), std::chrono::seconds(10)},
      [members, version = map.unshared_at, tally = std::make_shared<Tally>(),
       done = std::move(done)](std::size_t position, Result<Buffer> bytes) {
        const auto status = net::parse<NodeStatus>(std::move(bytes));
        if (!status.ok() || status->map_version < version)
          tally->uninformed.insert(members[position]);
        if (++tally->replies < members.size()) return;
        if (tally->uninformed.empty()) return done(std::string());
        done(fmt::format(
            "Not confirmed by node{} {}. A node that is running but cut off from the catalog "
            "grants the old right until it is back in touch.",
            tally->uninformed.size() == 1 ? "" : "s", fmt::join(tally->uninformed, ", ")));
      });
}

}  // namespace tarn::server
