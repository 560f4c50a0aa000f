#include "faults/proxy.hpp"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <atomic>

#include "faults/sockets.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;
using Lock = std::unique_lock<std::mutex>;
using Clock = std::chrono::steady_clock;
using LateRequests = std::list<std::pair<Clock::time_point, std::string>>;

constexpr auto kLateBy = 3s;
constexpr std::size_t kLargestPacket = 1400;

// Reads the start of the dialler's greeting: see src/net/handshake.cpp.
std::optional<Party> dialler_in(const std::string& message) {
  std::tuple<std::uint64_t, std::string, std::uint64_t> prefix_version_and_size;
  std::pair<std::uint64_t, NodeId> cluster_and_node;
  net::Caller from;
  std::uint32_t generation = 0;
  auto fields = std::tie(prefix_version_and_size, cluster_and_node, from, generation);
  wire::Reader reader(Buffer::copy_of(message));
  reader.get(fields);
  if (!reader.ok()) return std::nullopt;
  return from.role == net::Caller::Role::kNode
             ? Party::node(static_cast<int>(number(from.address.node)))
             : Party::caller(static_cast<int>(generation));
}

// Each appends one to `bytes`, or gives false at the end of the stream.
bool receive_handshake(const os::Descriptor& socket, std::string& bytes) {
  std::array<std::uint32_t, 2> magic_and_size{};
  if (!receive(socket, sizeof magic_and_size, bytes)) return false;
  std::memcpy(&magic_and_size, bytes.data(), sizeof magic_and_size);
  return receive(socket, magic_and_size[1], bytes);
}

bool receive_frame(const os::Descriptor& socket, net::Header& header, std::string& bytes) {
  if (!receive(socket, sizeof header, bytes)) return false;
  std::memcpy(&header, bytes.data(), sizeof header);
  return receive(socket, header.payload_bytes, bytes);
}

std::string frame_of(net::Header header, const Buffer& payload) {
  header.payload_bytes = static_cast<std::uint32_t>(payload.size());
  header.largest_piece_at = 0;
  return std::string(reinterpret_cast<const char*>(&header), sizeof header).append(payload.text());
}

}  // namespace

struct Proxy::Ports {
  BoundPort front;
  BoundPort back;
};

struct Proxy::Trapped {
  Trap trap;
  std::pair<Party, net::CallNumber> call;              // With its sender.
  std::optional<std::pair<int, int>> caller_and_node;  // Set when the moment has come.
  bool released = false;
};

class Proxy::Connection {
 public:
  Connection(Proxy& proxy, os::Descriptor socket, int node, std::uint16_t back_port)
      : proxy_(proxy), front_(std::move(socket)), back_port_(back_port), node_(Party::node(node)) {
    thread_ = std::jthread([this] {
      serve();
      finished_ = true;
    });
  }

  bool is_finished() const { return finished_; }

  // These need the proxy's mutex.
  bool joins(Party party) const { return party == node_ || party == dialler_; }
  bool is_stopped_by(const Cut& cut) const {
    return dialler_ && (cut(*dialler_, node_) || cut(node_, *dialler_));
  }
  void sever() {
    severed_ = true;
    ::shutdown(front_.get(), SHUT_RDWR);
    ::shutdown(back_.get(), SHUT_RDWR);
    proxy_.changed_.notify_all();
  }

 private:
  void serve() {
    std::string greeting;
    if (receive_handshake(front_, greeting)) {
      const Lock lock(proxy_.mutex_);
      dialler_ = dialler_in(greeting);
    }
    if (!dialler_ || !await_admission() || !await_way(*dialler_, node_) ||
        !connect_to(back_, back_port_) || !send_all(back_, greeting)) {
      const Lock lock(proxy_.mutex_);
      return sever();
    }
    const std::jthread answers([this] { carry(back_, front_, node_, *dialler_); });
    carry(front_, back_, *dialler_, node_);
  }

  // What is left of the handshake is the node's answer and welcome, and the dialler's proof.
  void carry(const os::Descriptor& in, const os::Descriptor& out, Party from, Party to) {
    std::string bytes;
    LateRequests late;
    bool open = true;
    std::size_t delayed = 0;
    for (int left = &in == &back_ ? 2 : 1; open && left > 0; --left, bytes.clear()) {
      open = receive_handshake(in, bytes) && cross_flaw(in, from, to, bytes.size(), delayed) &&
             await_way(from, to) && send_all(out, bytes);
    }
    for (net::Header header; bytes.clear(), open && receive_frame(in, header, bytes);) {
      cross_slow_link(bytes.size());
      open = cross_flaw(in, from, to, bytes.size(), delayed) && await_way(from, to) &&
             (header.kind == net::FrameKind::kRequest ? pass_request(from, header, bytes, late)
                                                      : pass_reply(to, header, bytes)) &&
             send_all(out, bytes);
    }
    await_way(from, to);  // The end of a stream does not cross a cut either.
    const Lock lock(proxy_.mutex_);
    sever();
  }

  bool await_way(Party from, Party to) {
    Lock lock(proxy_.mutex_);
    proxy_.changed_.wait(lock, [&] { return severed_ || !proxy_.cut_ || !proxy_.cut_(from, to); });
    return !severed_;
  }

  bool is_flawed(Party from, Party to) const {
    return !severed_ && proxy_.flaw_.where && proxy_.flaw_.where(from, to);
  }

  bool await_admission() {
    Lock lock(proxy_.mutex_);
    proxy_.changed_.wait(lock, [&] {
      return !is_flawed(*dialler_, node_) || !proxy_.flaw_.takes_no_new_connections;
    });
    return !severed_;
  }

  // What has arrived behind a frame shares its delay. `delayed` counts the bytes that have had it.
  bool cross_flaw(const os::Descriptor& in, Party from, Party to, std::size_t bytes,
                  std::size_t& delayed) {
    Lock lock(proxy_.mutex_);
    const Flaw& flaw = proxy_.flaw_;
    if (delayed < bytes && is_flawed(from, to) && flaw.delay > 0ms) {
      int behind = 0;
      ::ioctl(in.get(), FIONREAD, &behind);
      delayed = bytes + static_cast<std::size_t>(behind);
      proxy_.changed_.wait_for(lock, flaw.delay, [&] { return severed_; });
    }
    delayed -= std::min(delayed, bytes);
    proxy_.changed_.wait(lock, [&] {
      return bytes <= kLargestPacket || !flaw.loses_large_packets || !is_flawed(from, to);
    });
    return !severed_;
  }

  void cross_slow_link(std::size_t bytes) {
    Lock lock(proxy_.mutex_);
    const double& rate = proxy_.slow_bytes_per_second_;
    if (rate == 0 || !joins(proxy_.slow_)) return;
    const std::chrono::duration<double> takes(static_cast<double>(bytes) / rate);
    const Clock::time_point crossed = proxy_.slow_link_free_at_ =
        std::max(proxy_.slow_link_free_at_, Clock::now()) +
        std::chrono::duration_cast<Clock::duration>(takes);
    proxy_.changed_.wait_until(lock, crossed, [&] { return severed_ || rate == 0; });
  }

  // May add requests to `bytes`.
  bool pass_request(Party from, const net::Header& header, std::string& bytes, LateRequests& late) {
    Lock lock(proxy_.mutex_);
    if (proxy_.edit_ && header.method == proxy_.edited_) to_edit_.emplace(from, header.call);
    const std::shared_ptr<Trapped> armed = proxy_.armed_;
    if (armed && from.kind == armed->trap.sender && from != Party::caller(kOperator) &&
        header.call != net::kOneWay && armed->trap.matches(header)) {
      proxy_.armed_ = nullptr;
      armed->call = {from, header.call};
      trapped_.push_back(armed);
      if (armed->trap.moment == Moment::kBeforeRequest) spring(lock, *armed);
      if (armed->trap.fate == Fate::kRepeat) bytes += std::string(bytes);
      if (armed->trap.fate == Fate::kRepeatLate) late.emplace_back(Clock::now() + kLateBy, bytes);
    }
    if (proxy_.echo_ && header.call != net::kOneWay && proxy_.echo_(header)) {
      bytes += std::string(bytes);
      echoed_.emplace(from, header.call);
    }
    for (; !late.empty() && late.front().first < Clock::now(); late.pop_front()) {
      bytes += late.front().second;
    }
    return !severed_;
  }

  // May empty `bytes`.
  bool pass_reply(Party to, const net::Header& header, std::string& bytes) {
    Lock lock(proxy_.mutex_);
    if (to_edit_.erase({to, header.call}) > 0 && proxy_.edit_ &&
        header.kind == net::FrameKind::kReply) {
      bytes = frame_of(header, proxy_.edit_(Buffer::copy_of(bytes.substr(sizeof header))));
    }
    if (echoed_.erase({to, header.call}) > 0) bytes.clear();
    const auto found = std::ranges::find(trapped_, std::pair(to, header.call), &Trapped::call);
    if (found == trapped_.end()) return true;
    const std::shared_ptr<Trapped> trapped = std::move(*found);
    trapped_.erase(found);
    if (trapped->trap.moment == Moment::kBeforeReply) spring(lock, *trapped);
    return !severed_ && trapped->trap.fate != Fate::kLoseReply;
  }

  void spring(Lock& lock, Trapped& trapped) {
    trapped.caller_and_node = {dialler_->number, node_.number};
    proxy_.changed_.notify_all();
    proxy_.changed_.wait(lock, [&] { return trapped.released; });
  }

  Proxy& proxy_;
  os::Descriptor front_;
  os::Descriptor back_ = make_socket();
  std::uint16_t back_port_;
  Party node_;
  std::optional<Party> dialler_;
  bool severed_ = false;
  std::list<std::shared_ptr<Trapped>> trapped_;          // Those whose replies have not come.
  std::set<std::pair<Party, net::CallNumber>> echoed_;   // Likewise.
  std::set<std::pair<Party, net::CallNumber>> to_edit_;  // Likewise.
  std::atomic<bool> finished_ = false;
  std::jthread thread_;
};

Proxy::Proxy() = default;

void Proxy::add_node(bool carried) {
  const int node = static_cast<int>(ports_.size());
  Ports& ports = *ports_.emplace_back(std::make_unique<Ports>());
  ports.back = reserve_port();
  ports.front = carried ? listen_somewhere() : BoundPort{{}, ports.back.port};
  if (carried) acceptors_.emplace_back([this, node, &ports] { accept_connections(node, ports); });
}

Proxy::~Proxy() {
  for (const auto& ports : ports_) ::shutdown(ports->front.socket.get(), SHUT_RDWR);
  acceptors_.clear();
  {
    const Lock lock(mutex_);
    for (Connection& connection : connections_) connection.sever();
  }
  connections_.clear();
}

std::uint16_t Proxy::front_port(int node) const { return ports_.at(node)->front.port; }
std::uint16_t Proxy::back_port(int node) const { return ports_.at(node)->back.port; }

void Proxy::accept_connections(int node, const Ports& ports) {
  while (os::Descriptor socket = accept_from(ports.front.socket)) {
    const Lock lock(mutex_);
    connections_.remove_if([](const Connection& connection) { return connection.is_finished(); });
    connections_.emplace_back(*this, std::move(socket), node, ports.back.port);
  }
}

void Proxy::set_cut(Cut cut, bool reset) {
  const Lock lock(mutex_);
  for (Connection& connection : connections_) {
    if (cut_ && reset_ && connection.is_stopped_by(cut_)) connection.sever();
  }
  cut_ = std::move(cut);
  reset_ = reset;
  changed_.notify_all();
}

Proxy::Cut Proxy::cut() {
  const Lock lock(mutex_);
  return cut_;
}

void Proxy::set_flaw(Flaw flaw) {
  const Lock lock(mutex_);
  flaw_ = std::move(flaw);
  changed_.notify_all();
}

void Proxy::break_connections(Party party) {
  const Lock lock(mutex_);
  for (Connection& connection : connections_) {
    if (connection.joins(party)) connection.sever();
  }
}

void Proxy::set_rate(Party party, double bytes_per_second) {
  const Lock lock(mutex_);
  slow_ = party;
  slow_bytes_per_second_ = bytes_per_second;
  slow_link_free_at_ = {};
  changed_.notify_all();
}

void Proxy::set_echo(std::function<bool(const net::Header&)> matches) {
  const Lock lock(mutex_);
  echo_ = std::move(matches);
}

void Proxy::set_edit(net::Method method, Edit edit) {
  const Lock lock(mutex_);
  edited_ = method;
  edit_ = std::move(edit);
}

bool Proxy::trap(const Trap& trap, std::chrono::milliseconds limit) {
  Lock lock(mutex_);
  const auto trapped = armed_ = std::make_shared<Trapped>(Trapped{trap});
  const bool sprung =
      changed_.wait_for(lock, limit, [&] { return trapped->caller_and_node.has_value(); });
  armed_ = nullptr;
  const std::shared_ptr<void> release(nullptr, [&](void*) {
    if (!lock) lock.lock();
    trapped->released = true;
    changed_.notify_all();
  });
  if (sprung) {
    lock.unlock();
    std::apply(trap.spring, *trapped->caller_and_node);
  }
  return sprung;
}

}  // namespace tarn::faults
