// Answers what the caller and the node ask about this worker. None of it changes anything.
#include "node/worker_protocol.hpp"
#include "worker/reach.hpp"
#include "worker/service/lots.hpp"
#include "worker/service/service.hpp"
#include "worker/stamp_files.hpp"

namespace tarn::worker {
namespace {

// The launch may not have come yet, if the silent node was to relay it.
bool has_heard(Service& service, const AskAbout& request) {
  const Time lately = service.host().loop.now() - Duration(request.lately_ns);
  const OpenWorkspace* open = service.workspaces().find(request.launch);
  Launch* launch = open == nullptr ? nullptr : open->find(request.launch).get();
  return launch != nullptr && launch->peers().heard_at(request.node) > lately;
}

placement::Stance stance_in(Service& service, std::uint64_t workspace) {
  placement::Stance stance{
      .has_work = service.has_transfer(workspace),
      .processor_ns = static_cast<std::int64_t>(service.host().idle_poll.working_cpu_ns())};
  std::vector<std::uint64_t> all = service.lots().workspaces_under(workspace, stance.awaited);
  stance.has_work |= !all.empty();
  all.push_back(workspace);
  for (const auto& executor : service.executors()) {
    const auto is_working_in = [&](std::uint64_t one) { return executor->is_working_in(one); };
    stance.running += std::ranges::any_of(all, is_working_in) ? 1 : 0;
  }
  const auto open = service.workspaces().all().find(workspace);
  if (open == service.workspaces().all().end()) return stance;
  Time earliest = Time::max();
  for (const auto& launch : open->second.launches) {
    stance.has_work |= !launch->is_over() && !launch->is_idle();
    const Peers::Call* call = launch->peers().oldest_call();
    if (call == nullptr || call->sent >= earliest) continue;
    earliest = call->sent;
    stance.awaited = call->request.to.node;
  }
  return stance;
}

}  // namespace

void serve_questions(Service& service) {
  Host& host = service.host();
  const auto& open = service.workspaces().all();
  service.serve<node::HasWork>(
      [&](node::HasWork, auto done) { done(!open.empty() || service.lots().has_work()); });
  service.serve<GetProgress>([&open](GetProgress, auto done) {
    if (open.empty() || open.rbegin()->second.launches.empty() ||
        open.rbegin()->second.workspace->lot() != nullptr)
      return done(std::optional<double>());
    done(open.rbegin()->second.launches.back()->progress());
  });
  service.serve<AskAbout>(
      [&service](const AskAbout& request, auto done) { done(has_heard(service, request)); });
  service.serve<TellStance>(
      [&service](TellStance request, auto done) { done(stance_in(service, request.workspace)); });
  service.serve<WhoAnswers>(std::bind_front(find_who_answers, std::ref(host.transport)));
  service.serve<StampFiles>([&host](StampFiles request, auto done) {
    const auto files = std::make_shared<StampFiles::Reply>();
    host.loop.offload([files, request = std::move(request)] { *files = request.answer(); },
                      [files, done = std::move(done)] { done(std::move(*files)); });
  });
  service.serve<IsDiskFull>([&host](IsDiskFull, auto done) {
    const auto is_full = std::make_shared<bool>();
    host.loop.offload([&host, is_full] { *is_full = host.cache.pager().has_no_room_to_spill(); },
                      [is_full, done = std::move(done)] { done(*is_full); });
  });
}

}  // namespace tarn::worker
