// Starts launches, and passes the caller's plans on to them.
#include "base/thresholds.hpp"
#include "process_state/ambient/openmp.hpp"
#include "process_state/ambient/threads.hpp"
#include "worker/mathematics.hpp"
#include "worker/packed_launch.hpp"
#include "worker/relay.hpp"
#include "worker/service/service.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

constexpr auto kPauseForBodies = std::chrono::microseconds(20);

// The caller never runs launches with different globals at once, so it has done with these.
// Returns whether their bodies have all stopped.
bool stop_bodies(Service& service) {
  for (const auto& [workspace, open] : service.workspaces().all()) {
    for (const auto& launch : open.launches)
      if (launch->threads() > 0) service.workspaces().abandon(launch);
  }
  return std::ranges::none_of(service.executors(),
                              [](const auto& thread) { return thread->is_working(); });
}

Result<const detail::Kernel*> kernel_for(NodeId self, const StartLaunch& message) {
  if (std::holds_alternative<Idle>(message.kind)) return nullptr;
  if (mathematics_fingerprint() != 0 && mathematics_fingerprint() != message.job.mathematics) {
    return fault(Code::kInvalid,
                 "the mathematics library of node {} rounds exp, sin and the like differently from "
                 "this machine's, so where a body ran would change its output. Use machines with "
                 "one glibc that all have, or all lack, FMA",
                 number(self));
  }
  if (Status status = openmp::check_runtime(); !status.ok()) return status;
  return kernel_at(message.job.kernel);
}

void begin_launch(Service& service, OpenWorkspace& open, StartLaunch message,
                  const detail::Kernel* kernel, Done<Outcome> done) {
  if (!open.launches.empty() && open.launches.front()->ref().number != message.turn.launch)
    open.previous = std::exchange(open.launches, {});
  const bool is_first = open.launches.empty();
  std::uint32_t earlier_threads = 0;
  for (std::size_t k = 0; is_first && k < open.previous.size(); ++k) {
    open.previous[k]->supersede(no_longer_here());
    open.previous[k]->blocks().unpin();
    earlier_threads = std::max(earlier_threads, open.previous[k]->threads());
  }
  const auto launch =
      std::make_shared<Launch>(service.host(), open.workspace, std::move(message), kernel);
  for (const auto& sibling : open.launches) launch->add_sibling(*sibling);
  open.launches.push_back(launch);
  for (const auto& previous : open.previous) launch->blocks().keep_copies_of(*previous);
  if (open.launches.size() >= launch->message().members) open.previous.clear();
  launch->begin();
  for (std::size_t k = 0; k < service.executors().size(); ++k) {
    if (k < launch->threads()) {
      service.executors()[k]->start(launch, k == 0);
    } else if (k < earlier_threads) {
      service.executors()[k]->wake();
    }
  }
  launch->reply_to(std::move(done));
}

}  // namespace

void start_launch(Service& service, StartLaunch message, Done<Outcome> done) {
  const LaunchRef ref = message.ref();
  if (message.policy.thresholds != 0) draw_thresholds(message.policy.thresholds);
  OpenWorkspaces& workspaces = service.workspaces();
  for (const std::uint64_t id : std::exchange(message.closes, {}))
    workspaces.close(id, [](const auto&) {});
  OpenWorkspace* const open = workspaces.open(ref.workspace);
  if (open == nullptr || open->has_passed(ref) || message.turn.member >= message.members)
    return done(no_longer_here());
  if (const std::shared_ptr<Launch> launch = open->find(ref))
    return launch->reply_to(std::move(done));

  const bool runs_bodies = !std::holds_alternative<Idle>(message.kind);
  if (runs_bodies && ambient::is_worker_spoilt())
    return done(Outcome{.status = fault(Code::kBusy, "a body has stopped while it held a lock"),
                        .needs_new_workers = true});
  if (runs_bodies && workspaces.is_held_up()) return done(held_up());
  const bool sets_up = runs_bodies && !statics::are_set_up(message);
  if (sets_up && !stop_bodies(service)) {
    service.host().loop.after(kPauseForBodies,
                              [&service, message, done] { start_launch(service, message, done); });
    return;
  }
  if (Status status = sets_up ? statics::set_up(message) : Status{}; !status.ok())
    return done(status);
  const Result<const detail::Kernel*> kernel = kernel_for(service.host().self.node, message);
  if (!kernel.ok()) return done(kernel.status());
  if (!workspaces.brief(*open, message)) return done(no_longer_here());
  begin_launch(service, *open, std::move(message), *kernel, std::move(done));
  workspaces.release_early(ref);
}

void serve_launches(Service& service) {
  service.serve_when_connected<StartLaunch>(std::bind_front(start_launch, std::ref(service)));
  service.serve_when_connected<PackedLaunch>([&service](const PackedLaunch& request, auto done) {
    Result<StartLaunch> message = request.unpacked();
    message.ok() ? start_launch(service, std::move(*message), std::move(done))
                 : done(message.status());
  });
  service.serve<RelayLaunch>(std::bind_front(relay, std::ref(service.host())));
  service.serve<ForgetSealed>([&host = service.host()](ForgetSealed request, Done<> done) {
    if (host.sealed) host.sealed->forget(request.operation);
    done(Nothing{});
  });
  service.serve_in_launch<FollowPlan>([](const auto& launch, const FollowPlan& request, auto done) {
    auto& [courier, reporter] = launch->loop_side();
    if (reporter.is_new(request.plan)) courier.follow(request.plan);
    reporter.ask(Duration(request.plan.budget_ns), std::move(done));
  });
}

}  // namespace tarn::worker
