#include "worker/service.hpp"

#include "node/worker_protocol.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/launch/block_transfer.hpp"
#include "worker/launch/serve_blocks.hpp"
#include "worker/mathematics.hpp"
#include "worker/packed_launch.hpp"
#include "worker/reach.hpp"
#include "worker/relay.hpp"
#include "worker/save.hpp"
#include "worker/stamp_files.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

constexpr auto kLongestWaitForLaunch = std::chrono::seconds(10);
constexpr auto kLongestSpin = std::chrono::seconds(4);
constexpr auto kPauseForBodies = std::chrono::microseconds(20);

Status over() {
  return fault(Code::kBusy, "a worker no longer has the loop that it was asked about");
}

// The transport's callbacks must be called, and dropped, on the loop's thread.
template <class Reply>
std::function<void(Reply)> from_any_thread(Scheduler& loop, Done<Reply> done) {
  return [&loop, done = std::move(done)](Reply reply) mutable {
    loop.post(
        [done = std::move(done), reply = std::move(reply)]() mutable { done(std::move(reply)); });
  };
}

}  // namespace

Service::Service(Host& host) : host_(host) {
  for (std::uint32_t k = 0; k < host.threads; ++k)
    executors_.push_back(std::make_unique<Executor>(host.idle_poll));
  host.find_overrun = [this](const Launch& launch) {
    Outcome all;
    for (const auto& executor : executors_) all.add({.overrun = executor->find_overrun(launch)});
    return all.overrun;
  };
  host.wake_threads = [this] {
    for (const auto& executor : executors_) executor->wake();
  };
  net::Transport& transport = host.transport;
  net::serve<StartLaunch>(transport,
                          [this](const net::Caller&, StartLaunch message, Done<Outcome> done) {
                            when_connected(&Service::start, std::move(message), std::move(done));
                          });
  net::serve<PackedLaunch>(transport,
                           [this](const net::Caller&, const PackedLaunch& request, auto done) {
                             Result<StartLaunch> message = request.unpacked();
                             if (!message.ok()) return done(message.status());
                             when_connected(&Service::start, std::move(*message), std::move(done));
                           });
  net::serve<RelayLaunch>(transport, [this](const net::Caller&, RelayLaunch request, auto done) {
    relay(host_, std::move(request), std::move(done));
  });
  net::serve<SaveStep>(transport, [this](const net::Caller&, const SaveStep& request, auto done) {
    save(request, std::move(done));
  });
  net::serve<ReadBoxes>(transport, [this](const net::Caller&, ReadBoxes request, auto done) {
    when_connected(&Service::read, std::move(request), std::move(done));
  });
  net::serve<CloseWorkspace>(
      transport, [this](const net::Caller&, const CloseWorkspace& request, Done<> done) {
        close(request.workspace, std::move(done));
      });
  net::serve<node::HasWork>(
      transport, [this](const net::Caller&, node::HasWork, auto done) { done(!open_.empty()); });
  net::serve<AskAbout>(transport, [this](const net::Caller&, const AskAbout& request, auto done) {
    done(tell_about(request));
  });
  net::serve<WhoAnswers>(transport, [this](const net::Caller&, WhoAnswers request, auto done) {
    find_who_answers(host_.transport, std::move(request), std::move(done));
  });
  net::serve<StampFiles>(transport, [this](const net::Caller&, StampFiles request, auto done) {
    const auto files = std::make_shared<StampFiles::Reply>();
    host_.loop.offload([files, request = std::move(request)] { *files = request.answer(); },
                       [files, done = std::move(done)] { done(std::move(*files)); });
  });
  net::serve<IsDiskFull>(transport, [this](const net::Caller&, IsDiskFull, auto done) {
    const auto is_full = std::make_shared<bool>();
    host_.loop.offload([this, is_full] { *is_full = host_.cache.pager().has_no_room_to_spill(); },
                       [is_full, done = std::move(done)] { done(*is_full); });
  });
  net::serve<GetProgress>(transport, [this](const net::Caller&, GetProgress, auto done) {
    if (open_.empty() || open_.rbegin()->second.launches.empty())
      return done(std::optional<double>());
    done(open_.rbegin()->second.launches.back()->progress());
  });
  const auto serve_blocks = [](const auto& launch, const auto& request, auto done) {
    serve(launch, request, std::move(done));
  };
  serve_in_launch<Gather>(serve_blocks);
  serve_in_launch<FetchParts>(serve_blocks);
  serve_in_launch<FetchHalos>(serve_blocks);
  serve_in_launch<FetchBlock>(serve_blocks);
  serve_in_launch<FetchHalo>(serve_blocks);
  serve_in_launch<RunCalls>([this](const auto& launch, RunCalls calls, auto done) {
    run_calls(launch, std::move(calls), std::move(done));
  });
  const auto take_in = [](const auto& launch, auto request, Done<> done) {
    launch->loop_side().courier.accept(std::move(request), std::move(done));
  };
  serve_in_launch<SendBundle>(take_in);
  serve_in_launch<Deliver>(take_in);
  serve_in_launch<FollowPlan>([](const auto& launch, const FollowPlan& request, auto done) {
    auto& [courier, reporter] = launch->loop_side();
    if (reporter.is_new(request.plan)) courier.follow(request.plan);
    reporter.ask(Duration(request.plan.budget_ns), std::move(done));
  });
  connect();
}

void Service::connect() {
  connection_.reset();
  host_.store.connect([this](const Result<Nothing>& result) {
    connection_ = result.status();
    for (const Task& task : std::exchange(awaiting_connection_, {})) task();
    if (!result.ok()) host_.loop.after(std::chrono::milliseconds(100), [this] { connect(); });
  });
}

template <class Message>
void Service::when_connected(void (Service::*handle)(Message, Done<typename Message::Reply>),
                             Message message, Done<typename Message::Reply> done) {
  if (!connection_)
    return awaiting_connection_.push_back([=, this] { when_connected(handle, message, done); });
  if (!connection_->ok()) return done(fault(Code::kUnreachable, "{}", connection_->message));
  (this->*handle)(std::move(message), std::move(done));
}

void Service::start(StartLaunch message, Done<Outcome> done) {
  const LaunchRef ref = message.ref();
  for (const std::uint64_t id : std::exchange(message.closes, {})) close(id, [](const auto&) {});
  if (closed_.contains(ref.workspace)) return done(over());
  Open& open = open_[ref.workspace];
  if (open.has_passed(ref) || message.turn.member >= message.members) return done(over());
  if (const std::shared_ptr<Launch> launch = open.find(ref)) {
    for (const StandIn& stand_in : message.stand_ins) launch->accept(stand_in);
    return launch->reply_to(std::move(done));
  }

  const bool runs_bodies = !std::holds_alternative<Idle>(message.kind);
  if (runs_bodies && ambient::is_worker_spoilt())
    return done(Outcome{.status = fault(Code::kBusy, "a body has stopped while it held a lock"),
                        .needs_new_workers = true});
  const bool sets_up = runs_bodies && !statics::are_set_up(message);
  if (sets_up && !stop_bodies()) {
    host_.loop.after(kPauseForBodies, [this, message, done] { start(message, done); });
    return;
  }
  if (Status status = sets_up ? statics::set_up(message) : Status{}; !status.ok())
    return done(status);
  const Result<const detail::Kernel*> kernel = prepare(message);
  if (!kernel.ok()) return done(kernel.status());
  if (!brief(open, message)) return done(over());
  begin(open, std::move(message), *kernel, std::move(done));
  release_early(ref);
}

bool Service::brief(Open& open, StartLaunch& message) {
  if (std::optional<Briefing> briefing = std::exchange(message.briefing, std::nullopt)) {
    if (!open.workspace) {
      open.workspace = make_workspace(std::move(*briefing));
    } else if (briefing->homes.epoch > open.workspace->homes().epoch) {
      open.workspace->set_homes(std::move(briefing->homes));
    }
  }
  return open.workspace && open.workspace->homes().epoch == message.epoch;
}

void Service::begin(Open& open, StartLaunch message, const detail::Kernel* kernel,
                    Done<Outcome> done) {
  if (!open.launches.empty() && open.launches.front()->ref().number != message.turn.launch)
    open.previous = std::exchange(open.launches, {});
  const bool is_first = open.launches.empty();
  std::uint32_t earlier_threads = 0;
  for (std::size_t k = 0; is_first && k < open.previous.size(); ++k) {
    open.previous[k]->supersede(over());
    open.previous[k]->blocks().unpin();
    earlier_threads = std::max(earlier_threads, open.previous[k]->threads());
  }
  const auto launch = std::make_shared<Launch>(host_, open.workspace, std::move(message), kernel);
  for (const auto& sibling : open.launches) {
    sibling->blocks().loader().add_sibling(launch);
    launch->blocks().loader().add_sibling(sibling);
  }
  open.launches.push_back(launch);
  for (const auto& previous : open.previous) launch->blocks().keep_copies_of(*previous);
  if (open.launches.size() >= launch->message().members) open.previous.clear();
  launch->begin();
  for (std::size_t k = 0; k < executors_.size(); ++k) {
    if (k < launch->threads()) {
      executors_[k]->start(launch, k == 0);
    } else if (k < earlier_threads) {
      executors_[k]->wake();
    }
  }
  for (const StandIn& stand_in : launch->message().stand_ins) launch->accept(stand_in);
  launch->reply_to(std::move(done));
}

std::shared_ptr<Launch> Service::Open::find(LaunchRef ref) const {
  const auto found = std::ranges::find(launches, ref, &Launch::ref);
  return found == launches.end() ? nullptr : *found;
}

// The launch may not have come yet, if the silent node was to relay it.
AskAbout::Reply Service::tell_about(const AskAbout& request) const {
  const Time lately = host_.loop.now() - Duration(request.lately_ns);
  const auto open = open_.find(request.launch.workspace);
  Launch* launch = open == open_.end() ? nullptr : open->second.find(request.launch).get();
  if (launch == nullptr) return {.can_spare = true};
  return {!launch->is_over() && launch->peers().can_spare(request.node),
          launch->peers().heard_at(request.node) > lately};
}

// The caller never runs launches with different globals at once, so it has done with these.
// Returns whether their bodies have all stopped.
bool Service::stop_bodies() {
  for (const auto& [workspace, open] : open_) {
    for (const auto& launch : open.launches)
      if (launch->threads() > 0) launch->give_up(over());
  }
  return std::ranges::none_of(executors_, [](const auto& thread) { return thread->is_working(); });
}

Result<const detail::Kernel*> Service::prepare(const StartLaunch& message) {
  if (std::holds_alternative<Idle>(message.kind)) return nullptr;
  if (mathematics_fingerprint() != 0 && mathematics_fingerprint() != message.job.mathematics) {
    return fault(Code::kInvalid,
                 "the mathematics library of node {} rounds exp, sin and the like differently from "
                 "this machine's, so where a body ran would change its output. Use machines with "
                 "one glibc that all have, or all lack, FMA",
                 number(host_.self.node));
  }
  if (Status status = openmp::check_runtime(); !status.ok()) return status;
  return kernel_at(message.job.kernel);
}

void Service::find(LaunchRef ref, WithLaunch then) {
  const auto open = open_.find(ref.workspace);
  if (open != open_.end()) {
    if (open->second.has_passed(ref)) return then(over());
    if (const std::shared_ptr<Launch> launch = open->second.find(ref)) return then(launch);
  }
  if (closed_.contains(ref.workspace)) return then(over());
  auto& waiting = early_[ref];
  waiting.push_back(std::move(then));
  if (waiting.size() > 1) return;
  host_.loop.after(kLongestWaitForLaunch, [this, ref] {
    auto late = early_.extract(ref);
    for (std::size_t k = 0; late && k < late.mapped().size(); ++k) late.mapped()[k](over());
  });
}

void Service::release_early(LaunchRef ref) {
  auto waiting = early_.extract(ref);
  for (std::size_t k = 0; waiting && k < waiting.mapped().size(); ++k)
    find(ref, std::move(waiting.mapped()[k]));
}

template <class Message, class Handler>
void Service::serve_in_launch(Handler handler) {
  net::serve<Message>(host_.transport, [this, handler](const net::Caller& caller, Message message,
                                                       Done<typename Message::Reply> done) {
    const LaunchRef ref = message.launch;
    const auto sender = caller.role == net::Caller::Role::kWorker
                            ? std::optional(caller.address.node)
                            : std::nullopt;
    find(ref, [handler, sender, message = std::move(message),
               done = std::move(done)](Result<std::shared_ptr<Launch>> launch) mutable {
      if (!launch.ok()) return done(launch.status());
      if (sender && !(*launch)->peers().admit(*sender, kIsPure<Message>)) return done(over());
      handler(*launch, std::move(message), std::move(done));
    });
  });
}

void Service::run_calls(const std::shared_ptr<Launch>& launch, RunCalls calls,
                        Done<RunCalls::Reply> done) {
  const Result<const detail::Kernel*> kernel = kernel_at(calls.kernel);
  if (!kernel.ok()) return done(kernel.status());
  launch->note_caller(calls.caller);
  const auto reply = [launch, known = calls.known,
                      done = std::move(done)](Result<RunCalls::Reply> answer) {
    launch->read_log().tell(known, *answer);
    answer->output = diagnostics::take_output();
    done(std::move(answer));
  };
  auto batch = std::make_shared<Incoming>(launch, **kernel, calls.count, std::move(calls.records),
                                          from_any_thread<RunCalls::Reply>(host_.loop, reply));
  executors_[next_executor_++ % std::max(launch->threads(), 1U)]->post(
      launch,
      [batch = std::move(batch)](ThreadScheduler& thread) { thread.served_calls().add(batch); });
}

void Service::read(ReadBoxes request, Done<ReadBoxes::Reply> done) {
  if (request.spec) {
    auto snapshot =
        std::make_shared<workspace::Snapshot>(std::move(*request.spec), placement::HomeTable{});
    auto source = std::make_unique<workspace::StoredBlocks>(*snapshot, host_.cache);
    return read_boxes(host_.loop, std::move(snapshot), std::move(source), std::move(request),
                      std::move(done));
  }
  const auto open = open_.find(request.after.workspace);
  if (open == open_.end() || !open->second.workspace || open->second.is_stale(request.after))
    return done(over());
  auto source =
      std::make_unique<workspace::HomeBlocks>(*open->second.workspace, request.after.number);
  read_boxes(host_.loop, open->second.workspace, std::move(source), std::move(request),
             std::move(done));
}

void Service::save(const SaveStep& request, Done<SaveStep::Reply> done) {
  const auto open = open_.find(request.after.workspace);
  if (open == open_.end() || !open->second.workspace || open->second.is_stale(request.after))
    return done(over());
  done = open->second.saves.admit(request.step, std::move(done));
  if (done) save_step(host_, open->second.workspace, request, std::move(done));
}

// Launches and saves share it, and the last of them may end on any thread.
std::shared_ptr<workspace::Workspace> Service::make_workspace(Briefing briefing) {
  const std::uint64_t id = briefing.spec.id;
  unfreed_.try_emplace(id);
  return {
      new workspace::Workspace(std::move(briefing.spec), std::move(briefing.homes), host_.cache),
      [this, id](const workspace::Workspace* unused) {
        delete unused;
        host_.loop.post([this, id] {
          const auto freed = unfreed_.extract(id);
          for (const Done<>& done : freed.mapped()) done(Nothing{});
        });
      }};
}

void Service::close(std::uint64_t workspace, Done<> done) {
  const auto unfreed = unfreed_.find(workspace);
  unfreed == unfreed_.end() ? done(Nothing{}) : unfreed->second.push_back(std::move(done));
  closed_.add(workspace);
  const auto open = open_.extract(workspace);
  if (!open) return;
  for (auto next = early_.lower_bound({workspace});
       next != early_.end() && next->first.workspace == workspace;)
    release_early((next++)->first);
  for (const auto& launch : open.mapped().launches) {
    launch->give_up(over());
    if (launch->message().members > 1 && !launch->is_idle()) watch_for_spinning(launch);
  }
}

// A convoy's body may have read what is out of date, and never end. The next try would wait for its
// thread, and only a new worker gives that back.
void Service::watch_for_spinning(std::weak_ptr<Launch> given_up) {
  host_.loop.after(Overrun::kBetweenLooks, [this, given_up = std::move(given_up)] {
    const std::shared_ptr<Launch> launch = given_up.lock();
    if (!launch) return;
    const std::optional<Overrun> overrun = host_.find_overrun(*launch);
    if (overrun && Duration(overrun->ns) > kLongestSpin) std::_Exit(EXIT_FAILURE);
    watch_for_spinning(given_up);
  });
}

}  // namespace tarn::worker
