#include "worker/service/workspaces.hpp"

namespace tarn::worker {
namespace {

constexpr auto kLongestWaitForLaunch = std::chrono::seconds(10);
constexpr Duration kLeastWaitForThread = std::chrono::seconds(2);

}  // namespace

Status no_longer_here() {
  return fault(Code::kBusy, "a worker no longer has the loop that it was asked about");
}

Outcome held_up() {
  return {.status = fault(Code::kBusy, "a body of a try that was given up has kept its thread"),
          .needs_new_workers = true};
}

std::shared_ptr<Launch> OpenWorkspace::find(LaunchRef ref) const {
  const auto found = std::ranges::find(launches, ref, &Launch::ref);
  return found == launches.end() ? nullptr : *found;
}

OpenWorkspace* OpenWorkspaces::open(std::uint64_t workspace) {
  return closed_.contains(workspace) ? nullptr : &open_[workspace];
}

bool OpenWorkspaces::brief(OpenWorkspace& open, StartLaunch& message) {
  std::optional<Briefing> briefing = std::exchange(message.briefing, std::nullopt);
  if (briefing && !open.workspace) open.workspace = make_workspace(std::move(*briefing));
  return open.workspace != nullptr;
}

OpenWorkspace* OpenWorkspaces::find(LaunchRef ref) {
  const auto open = open_.find(ref.workspace);
  if (open == open_.end() || !open->second.workspace) return nullptr;
  return &open->second;
}

void OpenWorkspaces::await_launch(LaunchRef ref, WithLaunch then) {
  const auto open = open_.find(ref.workspace);
  if (open != open_.end()) {
    if (open->second.has_passed(ref)) return then(no_longer_here());
    if (const std::shared_ptr<Launch> launch = open->second.find(ref)) return then(launch);
  }
  if (closed_.contains(ref.workspace)) return then(no_longer_here());
  auto& waiting = early_[ref];
  waiting.push_back(std::move(then));
  if (waiting.size() > 1) return;
  host_.loop.after(kLongestWaitForLaunch, [this, ref] {
    auto late = early_.extract(ref);
    for (std::size_t k = 0; late && k < late.mapped().size(); ++k)
      late.mapped()[k](no_longer_here());
  });
}

void OpenWorkspaces::release_early(LaunchRef ref) {
  auto waiting = early_.extract(ref);
  for (std::size_t k = 0; waiting && k < waiting.mapped().size(); ++k)
    await_launch(ref, std::move(waiting.mapped()[k]));
}

// Launches and saves share it, and the last of them may end on any thread.
std::shared_ptr<workspace::Workspace> OpenWorkspaces::make_workspace(
    Briefing briefing, std::shared_ptr<workspace::LotSpace> lot) {
  const std::uint64_t id = briefing.spec.id;
  unfreed_.try_emplace(id);
  return {new workspace::Workspace(std::move(briefing.spec), std::move(briefing.homes), host_.cache,
                                   std::move(lot)),
          [this, id](const workspace::Workspace* unused) {
            delete unused;
            host_.loop.post([this, id] {
              const auto freed = unfreed_.extract(id);
              for (const Done<>& done : freed.mapped()) done(Nothing{});
            });
          }};
}

void OpenWorkspaces::close(std::uint64_t workspace, Done<> done) {
  const auto unfreed = unfreed_.find(workspace);
  unfreed == unfreed_.end() ? done(Nothing{}) : unfreed->second.push_back(std::move(done));
  closed_.add(workspace);
  const auto open = open_.extract(workspace);
  if (!open) return;
  for (auto next = early_.lower_bound({workspace});
       next != early_.end() && next->first.workspace == workspace;)
    release_early((next++)->first);
  for (const auto& launch : open.mapped().launches) abandon(launch);
}

// New workers lack the sealed work, so it waits for as long as that and the launch have taken.
void OpenWorkspaces::abandon(const std::shared_ptr<Launch>& launch) {
  launch->give_up(no_longer_here());
  const Time now = host_.loop.now();
  const Duration wait =
      std::max({kLeastWaitForThread, Duration(static_cast<Duration::rep>(launch->age_ns())),
                host_.sealed ? host_.sealed->age(now) : Duration{}});
  abandoned_.try_emplace(launch, now + wait);
  if (!std::exchange(is_watching_, true)) watch_abandoned();
}

void OpenWorkspaces::watch_abandoned() {
  host_.loop.after(Overrun::kBetweenLooks, [this] {
    std::erase_if(abandoned_, [](const auto& entry) { return entry.first.expired(); });
    is_held_up_ = std::ranges::any_of(abandoned_, [this](const auto& entry) {
      const std::shared_ptr<Launch> launch = entry.first.lock();
      return launch && host_.loop.now() > entry.second && host_.is_running(*launch);
    });
    for (const auto& [id, open] : open_)
      for (const auto& launch : open.launches)
        if (is_held_up_ && launch->runs_bodies() && !launch->is_idle()) launch->report(held_up());
    is_watching_ = !abandoned_.empty();
    if (is_watching_) watch_abandoned();
  });
}

}  // namespace tarn::worker
