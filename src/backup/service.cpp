#include "backup/service.hpp"

#include <list>
#include <thread>

#include "backup/job.hpp"

namespace tarn::backup {

// Each job has a thread, so that a folder that is slow takes none of those that serve the store.
class Service::Jobs {
 public:
  Jobs(NodeId self, net::Transport& transport, ServiceOptions options)
      : loop_(transport.scheduler()),
        options_(std::move(options)),
        client_(transport, {self}, {.near = self}) {
    serve<Run>(transport);
    serve<Watch>(transport);
  }

 private:
  static constexpr std::size_t kMostJobs = 12;
  static constexpr Duration kTick = std::chrono::milliseconds(100);
  static constexpr int kTicksOfPatience = 100;
  // A reserved program has pauses between its loops, and needs the disks as each ends.
  static constexpr Duration kGivesWayFor = std::chrono::seconds(2);

  struct Running {
    std::uint64_t ticket = 0;
    int silent_ticks = 0;
    Signals signals;
  };

  template <class Message>
  void serve(net::Transport& transport) {
    net::serve<Message>(transport, [this](const net::Caller& caller, Message message, auto done) {
      if (caller.role == net::Caller::Role::kClient && caller.user.empty())
        return answer(message, done);
      done(fault(Code::kDenied, "only the operator's key can back up and restore"));
    });
  }

  // The command may have seen groups that the client's map lacks.
  void answer(const Run& run, const Done<Buffer>& done) {
    client_.connect([=, this](const Result<Nothing>& connected) {
      if (!connected.ok()) return done(connected.status());
      if (client_.map().groups.size() >= run.groups) return start(run, done);
      client_.refresh_map([=, this](const Result<Nothing>& refreshed) {
        refreshed.ok() ? start(run, done) : done(refreshed.status());
      });
    });
  }

  void answer(const Watch& watch, const Done<Watch::Reply>& done) {
    Watch::Reply reply;
    for (Running& job : running_) {
      if (!watch.tickets.contains(job.ticket)) continue;
      job.silent_ticks = 0;
      reply[job.ticket] = {job.signals.fraction, job.signals.gives_way, job.signals.steps};
    }
    done(std::move(reply));
  }

  void start(const Run& run, const Done<Buffer>& done) {
    if (running_.size() == kMostJobs)
      return done(fault(Code::kBusy, "it is still at work on earlier orders"));
    const Site site{loop_,         client_,         options_.founding(), options_.is_adopted,
                    batch_bytes(), run.blames_files};
    if (site.founding == 0) return done(fault(Code::kBusy, "it has yet to join the cluster"));
    const auto job = running_.emplace(running_.end());
    job->ticket = run.ticket;
    job->signals.gives_way = gives_way();
    const auto end = [this, job, done](const Result<Buffer>& reply) {
      running_.erase(job);
      done(reply);
    };
    try {
      std::thread([this, site, run, job, end = Done<Buffer>(end)]() mutable {
        loop_.post([reply = work(site, run, job->signals), end = std::move(end)] { end(reply); });
      }).detach();
    } catch (const std::system_error& error) {
      return end(fault(Code::kBusy, "it can't start a thread: {}", error.what()));
    }
    if (!std::exchange(is_ticking_, true)) tick();
  }

  // A node has two jobs, and each has two batches at a time.
  std::size_t batch_bytes() const {
    constexpr std::size_t kMostBytes = std::size_t{16} << 20;
    return options_.memory_bytes == 0 ? kMostBytes
                                      : std::min(kMostBytes, options_.memory_bytes / 32);
  }

  Result<Buffer> work(const Site& site, const Run& run, Signals& signals) const {
    if (!run.folder.starts_with('/')) return fault(Code::kInvalid, "an order is malformed");
    if (options_.is_exposed(run.folder)) {
      return fault(Code::kDenied, "{} is among the libraries that every worker may read",
                   run.folder);
    }
    return carry_out(site, run, signals);
  }

  bool gives_way() {
    if (options_.must_give_way()) gives_way_until_ = loop_.now() + kGivesWayFor;
    return loop_.now() < gives_way_until_;
  }

  void tick() {
    for (Running& job : running_) {
      job.signals.gives_way = gives_way();
      if (++job.silent_ticks > kTicksOfPatience) job.signals.is_abandoned = true;
    }
    is_ticking_ = !running_.empty();
    if (is_ticking_) loop_.after(kTick, [this] { tick(); });
  }

  Scheduler& loop_;
  const ServiceOptions options_;
  store::Client client_;
  std::list<Running> running_;
  Time gives_way_until_{};
  bool is_ticking_ = false;
};

Service::Service(NodeId self, net::Transport& transport, ServiceOptions options)
    : jobs_(std::make_unique<Jobs>(self, transport, std::move(options))) {}

Service::~Service() = default;

}  // namespace tarn::backup
