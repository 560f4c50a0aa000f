#include "net/tree.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <memory>
#include <span>

#include "net/branch.hpp"

namespace tarn::net {
namespace {

// However patient the caller is with its destinations, a silent relay is soon passed by.
constexpr Duration kMaxRelayPatience = std::chrono::seconds(1);

// What a branch may ask of one node. A caller whose branch is refused makes its calls directly.
constexpr std::size_t kMaxLeavesForNode = 1024;
constexpr std::size_t kMaxGrowthForNode = 4;  // Times the size of the branch.
constexpr std::size_t kFreeBytesForNode = std::size_t{1} << 20;
constexpr std::size_t kMaxGatheredBytes = std::size_t{256} << 20;

Result<std::vector<Request>> requests_in(const Branch& branch, std::size_t branch_bytes) {
  const Status malformed{Code::kInvalid, "received a malformed branch of a tree of calls"};
  if (branch.leaves.empty() || branch.patience_ns < 0 || branch.timeout_ns < 0) return malformed;
  std::vector<Request> requests;
  std::map<NodeId, std::pair<std::size_t, std::size_t>> loads;
  for (const Branch::Leaf& leaf : branch.leaves) {
    if (leaf.method == kBranch || leaf.lane > Lane::kBulk) return malformed;
    Request& request = requests.emplace_back(Request{leaf.to, leaf.method, leaf.lane});
    for (const std::uint32_t piece : leaf.pieces) {
      if (piece >= branch.buffers.size()) return malformed;
      request.payload.push_back(branch.buffers[piece]);
    }
    auto& [leaves, bytes] = loads[leaf.to.node];
    bytes += size_of(request.payload);
    if (++leaves > kMaxLeavesForNode ||
        bytes > kMaxGrowthForNode * branch_bytes + kFreeBytesForNode)
      return Status{Code::kLimit, "a branch of a tree of calls asks too much of one node"};
  }
  return requests;
}

// The positions of the requests for one node.
using Stop = std::vector<std::size_t>;

class FanOut : public std::enable_shared_from_this<FanOut> {
 public:
  FanOut(Scheduler& scheduler, CallFunction call, std::vector<Request> requests,
         CallOptions options, EachDone done)
      : scheduler_(scheduler),
        call_(std::move(call)),
        requests_(std::move(requests)),
        options_(options),
        done_(std::move(done)),
        began_(scheduler.now()) {}

  // A slow node is called by itself, since its branch would wait for it.
  void start(std::span<const NodeId> avoided) {
    std::map<NodeId, Stop> by_node;
    for (std::size_t position = 0; position < requests_.size(); ++position) {
      by_node[requests_[position].to.node].push_back(position);
    }
    for (auto& [node, stop] : by_node)
      std::ranges::count(avoided, node) > 0 ? call_directly(stop)
                                            : stops_.push_back(std::move(stop));
    spread(stops_);
  }

 private:
  // Neighbours share a branch, so a relay's calls take few steps through the grid.
  void spread(std::span<const Stop> stops) {
    const std::size_t branches = std::min(stops.size(), kMaxBranches);
    for (std::size_t left = branches; left > 0; --left) {
      const std::size_t size = stops.size() / left;
      size == 1 ? call_directly(stops.front()) : relay(stops.first(size));
      stops = stops.subspan(size);
    }
  }

  void call_directly(const Stop& stop) {
    for (const std::size_t position : stop) {
      call_(std::move(requests_[position]), {options_.patience, time_left()},
            [self = shared_from_this(), position](Result<Buffer> result) {
              self->done_(position, std::move(result));
            });
    }
  }

  // The first stop's node calls the others.
  void relay(std::span<const Stop> stops) {
    const Branch branch = pack(stops);
    Request message = request({branch.leaves.front().to.node}, branch);
    for (const Branch::Leaf& leaf : branch.leaves) message.lane = std::max(message.lane, leaf.lane);
    CallOptions options{std::min(options_.patience, kMaxRelayPatience), time_left()};
    if (options.timeout != Duration::zero()) {
      options.patience = std::min(options.patience, options.timeout / 3);
    }
    call_(std::move(message), options,
          [self = shared_from_this(), stops, count = branch.leaves.size()](Result<Buffer> bytes) {
            auto outcomes = parse<Branch::Reply>(std::move(bytes));
            if (outcomes.ok() && outcomes->size() == count) return self->report(stops, *outcomes);
            self->call_directly(stops.front());
            self->spread(stops.subspan(1));
          });
  }

  Branch pack(std::span<const Stop> stops) const {
    // The relay gives up a little sooner, so that the replies that it has are not lost.
    Branch branch{options_.patience.count(), (time_left() - time_left() / 10).count()};
    absl::flat_hash_map<std::pair<const std::byte*, std::size_t>, std::uint32_t> packed;
    for (const Stop& stop : stops) {
      for (const std::size_t position : stop) {
        const Request& request = requests_[position];
        Branch::Leaf& leaf =
            branch.leaves.emplace_back(Branch::Leaf{request.to, request.method, request.lane});
        for (const Buffer& piece : request.payload) {
          const auto [entry, is_new] =
              packed.try_emplace(std::pair(piece.data(), piece.size()), branch.buffers.size());
          if (is_new) branch.buffers.push_back(piece);
          leaf.pieces.push_back(entry->second);
        }
      }
    }
    return branch;
  }

  void report(std::span<const Stop> stops, Branch::Reply& outcomes) {
    auto outcome = outcomes.begin();
    for (const Stop& stop : stops) {
      for (const std::size_t position : stop) {
        auto& [status, reply] = *outcome++;
        status.ok() ? done_(position, std::move(reply)) : done_(position, std::move(status));
      }
    }
  }

  // Zero only if there is no timeout.
  Duration time_left() const {
    if (options_.timeout == Duration::zero()) return {};
    return std::max(options_.timeout - (scheduler_.now() - began_), Duration(1));
  }

  Scheduler& scheduler_;
  CallFunction call_;
  std::vector<Request> requests_;
  CallOptions options_;
  EachDone done_;
  Time began_;
  std::vector<Stop> stops_;
};

}  // namespace

void call_through_tree(Scheduler& scheduler, CallFunction call, std::vector<Request> requests,
                       CallOptions options, EachDone done, std::span<const NodeId> avoided) {
  std::make_shared<FanOut>(scheduler, std::move(call), std::move(requests), options,
                           std::move(done))
      ->start(avoided);
}

void serve_branch(Scheduler& scheduler, CallFunction call, Buffer payload, Responder respond) {
  const std::size_t size = payload.size();
  const auto branch = parse<Branch>(std::move(payload));
  if (!branch.ok()) return respond(branch.status());
  auto requests = requests_in(*branch, size);
  if (!requests.ok()) return respond(requests.status());
  const std::size_t count = requests->size();
  call_through_tree(
      scheduler, std::move(call), std::move(*requests),
      {Duration(branch->patience_ns), Duration(branch->timeout_ns)},
      [outcomes = Branch::Reply(count), left = count, gathered = std::size_t{0},
       respond = std::move(respond)](std::size_t position, Result<Buffer> result) mutable {
        if (outcomes.empty()) return;
        gathered += result.ok() ? result->size() : 0;
        if (gathered > kMaxGatheredBytes) {
          outcomes.clear();
          return respond(
              Status{Code::kLimit, "the replies to a branch of a tree of calls are too large"});
        }
        outcomes[position] = {result.status(), result.ok() ? *result : Buffer()};
        if (--left == 0) respond(wire::encode(outcomes));
      });
}

}  // namespace tarn::net
