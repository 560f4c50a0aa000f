#include "worker/relay.hpp"

#include <span>

#include "process_state/globals/globals.hpp"
#include "worker/packed_launch.hpp"
#include "worker/partials.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostBranches = 32;

net::Request passed_on(net::Address worker, const RelayLaunch& request) {
  return {worker,
          request.is_plan ? FollowPlan::kMethod : PackedLaunch::kMethod,
          StartLaunch::kLane,
          {request.message}};
}

// The user's operator may be slow, and the loop's thread must go on answering.
void merge_and_reply(Host& host, const Job& job, Outcome outcome, Done<Outcome> done) {
  const Result<const detail::Kernel*> kernel = kernel_at(job.kernel);
  if (!kernel.ok() || (*kernel)->merge == nullptr || outcome.failure)
    return done(std::move(outcome));
  const auto merged = std::make_shared<Outcome>(std::move(outcome));
  host.loop.offload(
      [kernel = *kernel, packed = job.packed, merged] {
        merge_partials(*kernel, packed, Merge::kAsFarAsPossible, *merged);
        merged->add({.status = globals::check_libraries()});
      },
      [merged, done = std::move(done)] { done(std::move(*merged)); });
}

}  // namespace

std::vector<net::Request> launch_requests(ProgramId program, const StartLaunch& launch,
                                          const std::optional<placement::Plan>& plan) {
  if (!plan && launch.nodes.size() <= kMostBranches) {
    std::vector requests(launch.nodes.size(), net::request({}, launch));
    for (std::size_t k = 0; k < requests.size(); ++k) requests[k].to = {launch.nodes[k], program};
    return requests;
  }
  // A relay merges on a thread that has none of the caller's settings. Without a job it doesn't.
  const Job& job = launch.job;
  RelayLaunch branch{.patience_ms = launch.patience_ms,
                     .job = job.ambient.is_as_new() ? Job{job.kernel, job.packed} : Job{},
                     .is_plan = plan.has_value(),
                     .message = plan ? wire::encode_flat(FollowPlan{launch.ref(), *plan})
                                     : wire::encode_flat(PackedLaunch::of(launch))};
  std::vector<net::Request> requests;
  std::span<const NodeId> nodes = launch.nodes;
  for (std::size_t left = std::min(nodes.size(), kMostBranches); left > 0; --left) {
    const std::span<const NodeId> run = nodes.first(nodes.size() / left);
    nodes = nodes.subspan(run.size());
    branch.nodes.assign(run.begin(), run.end());
    const net::Address first{run.front(), program};
    requests.push_back(run.size() == 1 ? passed_on(first, branch) : net::request(first, branch));
  }
  return requests;
}

void relay(Host& host, RelayLaunch request, Done<Outcome> done) {
  if (request.nodes.empty()) return done(Outcome{});
  std::vector<net::Request> requests;
  requests.reserve(request.nodes.size());
  for (const NodeId node : request.nodes)
    requests.push_back(passed_on({node, host.self.program}, request));
  const net::CallOptions options{.patience = std::chrono::milliseconds(request.patience_ms)};
  const std::size_t count = requests.size();
  host.transport.call_each(
      std::move(requests), options,
      [&host, left = count, request = std::move(request), all = Outcome{}, done = std::move(done)](
          std::size_t position, Result<Buffer> bytes) mutable {
        if (!done) return;
        Result<Outcome> reply = net::parse<Outcome>(std::move(bytes));
        all.add(reply.ok() ? std::move(*reply)
                           : Outcome{.status = reply.status(), .suspect = request.nodes[position]});
        if (!all.status.ok()) return std::exchange(done, nullptr)(std::move(all));
        if (--left > 0) return;
        if (all.partials.size() <= 1) return done(std::move(all));
        merge_and_reply(host, request.job, std::move(all), std::move(done));
      });
}

}  // namespace tarn::worker
