// The faults of callers, workers and messages.
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "faults/nemesis.hpp"
#include "store/blocks/protocol.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;

constexpr auto kTrapPatience = 1500ms;
constexpr auto kSurveyTime = 200ms;

struct Target {
  const char* name;
  net::Method first;
  net::Method last;

  bool operator()(const net::Header& header) const {
    return first <= header.method && header.method <= last;
  }
};

template <class Request>
constexpr Target target(const char* name) {
  return {name, Request::kMethod, Request::kMethod};
}

constexpr std::array kCommitTargets{
    target<blocks::Prepare>("Prepare"), target<blocks::Decide>("Decide"),
    target<blocks::CommitAlone>("CommitAlone"), target<blocks::Resolve>("Resolve")};

constexpr std::array kTargets{kCommitTargets[0],
                              kCommitTargets[1],
                              kCommitTargets[2],
                              kCommitTargets[3],
                              target<blocks::Element>("Element"),
                              target<blocks::Lock>("Lock"),
                              Target{"a request to the catalog", 400, 499},
                              Target{"a request to a worker", 600, 699}};

bool send_signal(const os::Descriptor& process, int signal) {
  return ::syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) == 0;
}

}  // namespace

void Nemesis::run_lesser_faults(Milliseconds least, Milliseconds most) {
  const auto until = std::chrono::steady_clock::now() + least + 1ms * below((most - least).count());
  while (std::chrono::steady_clock::now() + 300ms < until) {
    std::this_thread::sleep_for(1ms * (100 + below(400)));
    const Fault fault =
        draw(lesser_deck_,
             {&Nemesis::kill_caller, &Nemesis::kill_caller_in_commit,
              &Nemesis::pause_caller_in_commit, &Nemesis::cut_caller, &Nemesis::break_connections,
              &Nemesis::kill_worker, &Nemesis::pause_worker, &Nemesis::lose_reply,
              &Nemesis::lose_reply, &Nemesis::lose_reply, &Nemesis::repeat_request,
              &Nemesis::repeat_request, &Nemesis::repeat_request, &Nemesis::disturb_peers,
              &Nemesis::disturb_peers, &Nemesis::disturb_peers, &Nemesis::echo_requests});
    (this->*fault)();
  }
  std::this_thread::sleep_until(until);
}

bool Nemesis::in_commit(const std::function<void(int, int, const std::string&)>& spring) {
  const Target chosen = kCommitTargets.at(below(kCommitTargets.size()));
  const bool early = below(2) == 0;
  const std::string when = fmt::format("{} {}", early ? "before" : "after", chosen.name);
  return rig_.proxy().trap(
      {chosen, early || below(2) == 0 ? Proxy::Fate::kDeliver : Proxy::Fate::kLoseReply,
       early ? Proxy::Moment::kBeforeRequest : Proxy::Moment::kBeforeReply,
       [&](int caller, int node) {
         // A caller that was killed may have left this request behind.
         if (std::ranges::count(rig_.working_callers(), caller) == 0) caller = draw_caller();
         spring(caller, node, when);
       }},
      kTrapPatience);
}

// Policies take turns, so that even a short run has each.
void Nemesis::start_caller(const std::string& role) {
  constexpr std::array kPolicies{"adaptive", "ship", "fetch", "random", "0.3"};
  const std::size_t turn = rig_.seed() + starts_[role]++;
  rig_.start_caller(role, kPolicies.at(turn % kPolicies.size()));
}

int Nemesis::draw_caller() { return draw_among(rig_.working_callers()); }

void Nemesis::kill_caller() {
  const int caller = draw_caller();
  const std::string role = rig_.role_of(caller);
  count("kill a caller", std::to_string(caller));
  rig_.kill_caller(caller);
  start_caller(role);
}

void Nemesis::kill_caller_in_commit() {
  std::string role;
  const bool killed = in_commit([&](int caller, int, const std::string& when) {
    count("kill a caller in mid-commit", fmt::format("{}, {}", caller, when));
    role = rig_.role_of(caller);
    rig_.kill_caller(caller);
  });
  if (killed) start_caller(role);
}

// Often for long enough that its leases lapse and its workers are ended.
void Nemesis::pause_caller_in_commit() {
  int victim = 0;
  const bool paused = in_commit([&](int caller, int, const std::string& when) {
    count("pause a caller in mid-commit", fmt::format("{}, {}", caller, when));
    rig_.signal_caller(victim = caller, SIGSTOP);
  });
  if (!paused) return;
  const Instant from = now();
  std::this_thread::sleep_for(1ms * below(4000));
  rig_.signal_caller(victim, SIGCONT);
  rig_.note_silence(victim, from);
}

void Nemesis::cut_caller() {
  const Party victim = Party::caller(draw_caller());
  count("cut a caller off", std::to_string(victim.number));
  rig_.proxy().set_cut(
      [victim, also = node_cut_](Party from, Party to) {
        return from == victim || to == victim || (also && also(from, to));
      },
      below(2) == 0);
  const Instant from = now();
  std::this_thread::sleep_for(1ms * below(4000));
  rig_.proxy().set_cut(node_cut_);
  rig_.note_silence(victim.number, from);
}

void Nemesis::break_connections() {
  const Party party =
      below(2) == 0 ? Party::node(draw_carried_node()) : Party::caller(draw_caller());
  count("break connections",
        fmt::format("{} {}", party.is_node() ? "node" : "caller", party.number));
  rig_.proxy().break_connections(party);
}

// A descriptor of the process, as its number might be another's by the time of a second signal.
os::Descriptor Nemesis::draw_worker() {
  const std::vector<pid_t> workers = rig_.workers(draw_among(rig_.members()));
  const std::uint64_t choice = random_();
  if (workers.empty()) return {};
  return os::Descriptor(
      static_cast<int>(::syscall(SYS_pidfd_open, workers[choice % workers.size()], 0)));
}

void Nemesis::kill_worker() {
  if (send_signal(draw_worker(), SIGKILL)) count("kill a worker", "");
}

void Nemesis::pause_worker() {
  const os::Descriptor worker = draw_worker();
  if (!send_signal(worker, SIGSTOP)) return;
  count("pause a worker", "");
  std::this_thread::sleep_for(1ms * below(2000));
  send_signal(worker, SIGCONT);
}

void Nemesis::lose_reply() {
  const Target chosen = kTargets.at(below(kTargets.size()));
  if (rig_.proxy().trap({chosen, Proxy::Fate::kLoseReply, Proxy::Moment::kBeforeReply},
                        kTrapPatience)) {
    count("lose a reply", chosen.name);
  }
}

void Nemesis::repeat_request() {
  const Target chosen = kTargets.at(below(kTargets.size()));
  const bool late = below(2) == 0;
  if (rig_.proxy().trap({chosen, late ? Proxy::Fate::kRepeatLate : Proxy::Fate::kRepeat},
                        kTrapPatience)) {
    count(late ? "repeat a request later" : "repeat a request", chosen.name);
  }
}

void Nemesis::echo_requests() {
  count("lose the first reply to every request", "");
  rig_.proxy().set_echo([](const net::Header&) { return true; });
  std::this_thread::sleep_for(1ms * (500 + below(1500)));
  rig_.proxy().set_echo(nullptr);
}

// The method is that of a request drawn from those that go by, each method being as likely, so this
// needs no list of them.
void Nemesis::disturb_peers() {
  constexpr std::array<std::pair<Proxy::Fate, const char*>, 3> kFates{
      {{Proxy::Fate::kLoseReply, "lose a reply"},
       {Proxy::Fate::kRepeat, "repeat a request"},
       {Proxy::Fate::kRepeatLate, "repeat a request later"}}};
  const auto [fate, name] = kFates.at(below(kFates.size()));
  const bool of_workers = below(4) != 0;
  std::set<net::Method> seen;
  const auto survey = [&](const net::Header& header) {
    if (!of_workers || header.to_program != ProgramId{}) seen.insert(header.method);
    return false;
  };
  rig_.proxy().trap({.matches = survey, .sender = Party::Kind::kNode}, kSurveyTime);
  const std::uint64_t choice = random_();
  if (seen.empty()) return;
  const net::Method method = *std::next(seen.begin(), static_cast<int>(choice % seen.size()));
  if (rig_.proxy().trap({.matches = Target{"", method, method},
                         .fate = fate,
                         .moment = Proxy::Moment::kBeforeReply,
                         .sender = Party::Kind::kNode},
                        kTrapPatience)) {
    count(fmt::format("{} between {}", name, of_workers ? "workers" : "nodes"),
          fmt::format("method {}", method));
  }
}

}  // namespace tarn::faults
