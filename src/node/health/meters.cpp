#include "node/health/meters.hpp"

#include <algorithm>
#include <random>

#include "base/os/process.hpp"
#include "net/frame.hpp"

namespace tarn::health {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeEvery = 1s;
// A probe that has taken this long has shown enough, and is not waited for.
constexpr Duration kOverdue = 200ms;
constexpr std::size_t kDiskSources = 3;
constexpr double kBytesOfDiskInUse = 1 << 20;
constexpr Duration kDiskRateLasts = 3s;
constexpr Duration kProcessorWindow = 1s;
constexpr Duration kProcessorSampleEvery = 450ms;

double seconds(Duration time) {
  return std::max(std::chrono::duration<double>(time).count(), 1e-6);
}

// Random, so that nothing on the way can compress it.
const Buffer& filler() {
  static const Buffer kFiller = [] {
    const MutableBuffer bytes(placement::Gauge::kLeastBytes, storage::kPageSize);
    std::independent_bits_engine<std::minstd_rand, 8, unsigned> random;
    std::ranges::generate(bytes.bytes(), [&] { return static_cast<std::byte>(random()); });
    return bytes.freeze();
  }();
  return kFiller;
}

Status write_probe(storage::Disk& disk, std::size_t bytes) {
  const auto file = disk.open("probe", {.create = true, .direct = true});
  if (!file.ok()) return file.status();
  const std::vector<Bytes> pieces(bytes / filler().size(), filler().bytes());
  const Status written = (*file)->write_pieces(0, pieces);
  return written.ok() ? (*file)->sync() : written;
}

}  // namespace

double Rise::so_far() {
  std::map<pid_t, double> totals;
  for (const pid_t process : processes_()) {
    totals[process] = total_of_(process);
    rise_ += std::max(0.0, totals[process] - totals_[process]);
  }
  totals_ = std::move(totals);
  return rise_;
}

LinkMeter::LinkMeter(net::NodeTransport& transport) : transport_(transport) {
  transport.serve(net::kLinkProbe,
                  [](const net::Caller& caller, Buffer bytes, const net::Responder& respond) {
                    if (caller.role == net::Caller::Role::kNode)
                      return respond(Payload{std::move(bytes)});
                    respond(fault(Code::kDenied, "only nodes may time their links"));
                  });
}

void LinkMeter::tick(std::vector<NodeId> peers, bool is_slow, double usual) {
  for (const NodeId peer : std::exchange(peers_, std::move(peers)))
    if (std::ranges::count(peers_, peer) == 0) gauge_.forget(number(peer));
  usual_ = usual;
  const Time now = transport_.scheduler().now();
  if (probe_ && now - probe_->began >= kOverdue) end(true);
  if (!probe_ && (now >= due_ || (!is_slow && gauge_.is_low(usual)))) begin();
}

void LinkMeter::begin() {
  Scheduler& loop = transport_.scheduler();
  // Nodes that start together must not probe together.
  due_ = loop.now() + kProbeEvery / 2 + Duration(loop.random() % (kProbeEvery / 2).count());
  if (peers_.empty()) return;
  probe_ = {peers_[turn_++ % peers_.size()], gauge_.bytes(), {}, network_bytes()};
  probe_->began = loop.now();
  // A piece that is still on its way serves again, so that a full link is sampled but not loaded.
  if (unanswered_.insert(probe_->peer).second) send_piece();
}

// One large message would also time the faults of fresh memory, and the loss of a burst.
void LinkMeter::send_piece() {
  probe_->sent += filler().size();
  transport_.call({{probe_->peer}, net::kLinkProbe, net::Lane::kBulk, {filler()}},
                  {.patience = 10s},
                  lifetime_.guard([this, peer = probe_->peer](const Result<Buffer>& reply) {
                    const bool is_current = probe_ && probe_->peer == peer;
                    if (is_current && reply.ok() && probe_->sent < probe_->bytes)
                      return send_piece();
                    unanswered_.erase(peer);
                    if (is_current) end(reply.ok());
                  }));
}

void LinkMeter::end(bool arrived) {
  const Probe probe = *std::exchange(probe_, std::nullopt);
  if (!arrived) return gauge_.fail(number(probe.peer));
  const Duration taken = transport_.scheduler().now() - probe.began;
  std::uint64_t moved = 2 * std::max(probe.sent, filler().size());  // Or less, if it is overdue.
  const std::vector<std::uint64_t> traffic = network_bytes();
  for (std::size_t k = 0; traffic.size() == probe.traffic.size() && k < traffic.size(); ++k)
    moved = std::max(moved, traffic[k] - std::min(traffic[k], probe.traffic[k]));
  const std::size_t bytes = gauge_.bytes();
  if (!gauge_.add(number(probe.peer), static_cast<double>(moved) / seconds(taken), taken, usual_))
    return;
  if (gauge_.bytes() > bytes) --turn_;  // The same peer has yet to be measured.
  begin();
}

void DiskMeter::tick(std::size_t sharers, bool is_slow, double usual) {
  sharers_ = sharers;
  usual_ = usual;
  const Time now = loop_.now();
  if (probe_ && now - probe_->began >= kOverdue) note_progress();
  if (probe_) return;
  if (!is_slow && rate() && gauge_.is_low(usual)) return begin();
  if (now < due_) return;
  const double traffic = traffic_.so_far();
  if (is_slow || traffic - traffic_at_rest_ >= kBytesOfDiskInUse) return begin();
  traffic_at_rest_ = traffic;
  due_ = now + kProbeEvery / 2;
}

std::optional<double> DiskMeter::rate() const {
  return loop_.now() - measured_ < kDiskRateLasts ? gauge_.rate(kDiskSources, usual_)
                                                  : std::nullopt;
}

void DiskMeter::begin() {
  probe_ = {gauge_.bytes(), loop_.now(), traffic_.so_far()};
  const auto status = std::make_shared<Status>();
  loop_.offload(
      [&disk = disk_, bytes = probe_->bytes, status] { *status = write_probe(disk, bytes); },
      lifetime_.guard([this, status] {
        const bool again = status->ok() && note_progress();
        probe_.reset();
        traffic_at_rest_ = traffic_.so_far();
        due_ = loop_.now() + kProbeEvery;
        if (again) begin();
      }));
}

// If the probe has not ended, this is the most that its rate can be.
bool DiskMeter::note_progress() {
  const auto own = static_cast<double>(probe_->bytes);
  const double others = std::max(0.0, traffic_.so_far() - probe_->traffic - own);
  const Duration taken = loop_.now() - probe_->began;
  measured_ = loop_.now();
  return gauge_.add(turn_++ % kDiskSources,
                    (own + others) * static_cast<double>(sharers_) / seconds(taken), taken, usual_);
}

ProcessorMeter::ProcessorMeter(std::uint32_t threads, Rise::Processes processes)
    : threads_(threads), own_(std::move(processes), os::processor_seconds) {}

void ProcessorMeter::tick(Time now) {
  if (!samples_.empty() && now - samples_.back().taken < kProcessorSampleEvery) return;
  samples_.push_back({now, own_cores(), own_.so_far()});
  while (samples_.size() > 2 && now - samples_[1].taken >= kProcessorWindow) samples_.pop_front();
}

std::optional<placement::ProcessorUse> ProcessorMeter::use() const {
  if (samples_.size() < 3) return std::nullopt;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  if (last.cores.count == 0 || first.cores.pool != last.cores.pool) return std::nullopt;
  const double span = seconds(last.taken - first.taken);
  return placement::ProcessorUse{last.cores.pool, static_cast<double>(last.cores.count),
                                 (last.cores.idle_seconds - first.cores.idle_seconds) / span,
                                 (last.own_seconds - first.own_seconds) / span,
                                 static_cast<double>(threads_)};
}

}  // namespace tarn::health
