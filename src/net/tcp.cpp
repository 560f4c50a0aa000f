#include "net/tcp.hpp"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <cerrno>
#include <cstring>

#include "net/lookup.hpp"
#include "net/weakly.hpp"

namespace tarn::net {
namespace {

using Tcp = asio::ip::tcp;

// Starting afresh finds a healed network sooner than the kernel's lengthening retries do.
constexpr Duration kConnectTime = std::chrono::milliseconds(2500);
// A connection whose other machine has vanished breaks after about this long, even if it is quiet.
constexpr int kDeadPeerSeconds = 10;

// A shortcut's calls have another way, which is watched for cuts, so it is given up much sooner.
constexpr int kDeadShortcutSeconds = 2;

constexpr std::string_view kUnpaced = "reno";

// What an ordinary Ethernet packet holds.
constexpr int kOrdinarySegmentOverIpv6 = 1440;
constexpr unsigned kOrdinarySegmentOverIpv4 = 1460;

constexpr int kMostUnsentBytesOfSave = 1 << 20;

// A sound connection resends after about 0.2 s, and is paced at about its link's rate or more.
constexpr Duration kSlowResend = std::chrono::seconds(1);
constexpr std::uint64_t kSlowBytesPerSecond = 125'000;

// The C library may declare only the start of the kernel's tcp_info.
constexpr std::size_t kPacingRateAt = 104;
constexpr std::size_t kUnsentBytesAt = 144;

template <class Facts = tcp_info>
Facts facts_of(Stream& stream) {
  Facts facts{};
  socklen_t size = sizeof facts;
  getsockopt(stream.socket(), IPPROTO_TCP, TCP_INFO, &facts, &size);
  return facts;
}

void set_option(Stream& stream, int level, int name, int value) {
  setsockopt(stream.socket(), level, name, &value, sizeof value);
}

void break_after(Stream& stream, int silent_seconds) {
  if (peer_is_loopback(stream)) return;
  set_option(stream, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(stream, IPPROTO_TCP, TCP_KEEPIDLE, silent_seconds / 2);
  set_option(stream, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(stream, IPPROTO_TCP, TCP_USER_TIMEOUT, silent_seconds * 1000);
}

void tune(Stream& stream) {
  set_option(stream, IPPROTO_TCP, TCP_NODELAY, 1);
  break_after(stream, kDeadPeerSeconds);
}

Result<std::unique_ptr<Stream>> open_socket(EventLoop& loop, const Tcp::endpoint& address) {
  const int made = socket(address.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (made < 0) return system_fault(errno);
  auto stream = std::make_unique<Stream>(loop, made);
  // Outgoing sockets too, or one that happened on a stopped node's port would keep it from
  // starting.
  set_option(*stream, SOL_SOCKET, SO_REUSEADDR, 1);
  // Loopback has no queue to keep short, so pacing, as by BBR, would only add timers and waits.
  // Every kernel has Reno, and a listener's connections inherit it.
  if (address.address().is_loopback())
    setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  return stream;
}

bool is_numeric(const std::string& host) {
  std::error_code error;
  asio::ip::make_address(host, error);
  return !error;
}

class Connector : public std::enable_shared_from_this<Connector> {
 public:
  Connector(EventLoop& loop, Packets packets, Done<std::unique_ptr<Stream>> done)
      : loop_(loop), packets_(packets), done_(std::move(done)) {}

  void start(const config::Node& node) {
    if (is_numeric(node.host)) {
      addresses_.emplace_back(asio::ip::make_address(node.host), node.port);
    } else if (addresses_ = known_addresses(node); !addresses_.empty()) {
      // Name servers may be slow or away. If the host has moved, the next attempt will know.
      std::ignore = look_up(loop_, node, [](const Result<Addresses>&) {});
    }
    if (!addresses_.empty()) return loop_.post(weakly(weak_from_this(), [this] { try_next({}); }));
    auto lookup =
        look_up(loop_, node, weakly(weak_from_this(), [this](const Result<Addresses>& found) {
                  lookup_.reset();
                  if (found.ok()) addresses_ = *found;
                  try_next(found.status());
                }));
    if (lookup.ok()) {
      lookup_ = std::move(*lookup);
    } else {
      loop_.post(weakly(weak_from_this(), [this, cause = lookup.status()] { try_next(cause); }));
    }
  }

 private:
  void try_next(const Status& last_fault) {
    ++attempt_;
    stream_.reset();
    if (addresses_.empty()) return done_(last_fault);
    const Tcp::endpoint address = addresses_.front();
    addresses_.pop_front();
    auto opened = open_socket(loop_, address);
    if (!opened.ok()) return try_next(opened.status());
    stream_ = std::move(*opened);
    // It binds the other end too.
    if (packets_ == Packets::kOrdinary && !address.address().is_loopback())
      set_option(*stream_, IPPROTO_TCP, TCP_MAXSEG, kOrdinarySegmentOverIpv6);
    if (connect(stream_->socket(), address.data(), address.size()) != 0 && errno != EINPROGRESS) {
      return try_next(system_fault(errno));
    }
    const auto conclude = weakly(weak_from_this(), [this, attempt = attempt_] {
      if (attempt == attempt_) finish_attempt();
    });
    stream_->when_writable(conclude);
    loop_.after(kConnectTime, conclude);
  }

  void finish_attempt() {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(stream_->socket(), SOL_SOCKET, SO_ERROR, &error, &size);
    Tcp::endpoint peer;
    size = peer.capacity();
    if (error == 0 && getpeername(stream_->socket(), peer.data(), &size) != 0) error = ETIMEDOUT;
    if (error != 0) return try_next(system_fault(error));
    ++attempt_;
    tune(*stream_);
    done_(std::move(stream_));
  }

  EventLoop& loop_;
  Packets packets_;
  std::shared_ptr<void> lookup_;
  Done<std::unique_ptr<Stream>> done_;
  Addresses addresses_;
  std::unique_ptr<Stream> stream_;
  unsigned attempt_ = 0;
};

Result<Tcp::endpoint> listening_address(EventLoop& loop, const config::Node& node,
                                        bool among_other_hosts) {
  if (is_numeric(node.host)) return Tcp::endpoint(asio::ip::make_address(node.host), node.port);
  std::error_code error;
  const auto found = Tcp::resolver(loop.context()).resolve(node.host, "", error);
  if (error) return Status{Code::kIo, error.message()};
  const Tcp::endpoint address = *found.begin();
  // Debian resolves a machine's own name to a loopback address, which no other machine can reach.
  if (among_other_hosts && node.host != "localhost" && address.address().is_loopback()) {
    return Tcp::endpoint(address.protocol(), node.port);
  }
  return Tcp::endpoint(address.address(), node.port);
}

}  // namespace

std::string describe(const config::Node& node) {
  return fmt::format("node {} at {}:{}", number(node.id), node.host, node.port);
}

std::shared_ptr<void> connect_to(EventLoop& loop, const config::Node& node, Packets packets,
                                 Done<std::unique_ptr<Stream>> done) {
  auto connector = std::make_shared<Connector>(loop, packets, std::move(done));
  connector->start(node);
  return connector;
}

Result<std::unique_ptr<Stream>> listen_on(EventLoop& loop, const config::Node& node,
                                          bool among_other_hosts) {
  const auto refuse = [&node](const Status& cause) {
    return fault(Code::kIo,
                 "{} cannot listen: {}. Check that the host is this machine and the port is free",
                 describe(node), cause.message);
  };
  const auto address = listening_address(loop, node, among_other_hosts);
  if (!address.ok()) return refuse(address.status());
  auto listener = open_socket(loop, *address);
  if (!listener.ok()) return refuse(listener.status());
  const int socket = (*listener)->socket();
  if (bind(socket, address->data(), address->size()) != 0 || listen(socket, SOMAXCONN) != 0) {
    return refuse(system_fault(errno));
  }
  return listener;
}

Result<std::unique_ptr<Stream>> accept_from(EventLoop& loop, Stream& listener) {
  const int socket = accept4(listener.socket(), nullptr, nullptr, SOCK_CLOEXEC);
  if (socket < 0) {
    if (errno == EAGAIN || errno == ECONNABORTED) return std::unique_ptr<Stream>();
    const int cause = errno;
    // The kernel would keep those waiting whom it has let in. This resets them, and keeps the port.
    if (cause == EMFILE || cause == ENFILE || cause == EINVAL) {
      shutdown(listener.socket(), SHUT_RD);
      listen(listener.socket(), SOMAXCONN);
    }
    return system_fault(cause);
  }
  auto stream = std::make_unique<Stream>(loop, socket);
  tune(*stream);
  return stream;
}

void tune_as_shortcut(Stream& stream) { break_after(stream, kDeadShortcutSeconds); }

void tune_for_saves(Stream& stream) {
  set_option(stream, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentBytesOfSave);
  // For switches, the class of bulk data. For this machine's own queue, the last band.
  set_option(stream, IPPROTO_IP, IP_TOS, IPTOS_DSCP_AF11);
  set_option(stream, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_DSCP_AF11);
  set_option(stream, SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
}

std::uint16_t large_packet_bytes(Stream& stream) {
  const unsigned bytes = peer_is_loopback(stream) ? 0 : facts_of(stream).tcpi_snd_mss;
  return bytes > kOrdinarySegmentOverIpv4 ? std::min<unsigned>(bytes, UINT16_MAX) : 0;
}

Delivery delivery_on(Stream& stream) {
  const auto bytes = facts_of<std::array<std::byte, sizeof(tcp_info) + kUnsentBytesAt>>(stream);
  tcp_info facts{};
  std::uint32_t unsent_bytes = 0;
  std::memcpy(&facts, bytes.data(), sizeof facts);
  std::memcpy(&unsent_bytes, &bytes[kUnsentBytesAt], sizeof unsent_bytes);
  return {unsent_bytes, unsent_bytes > 0 || facts.tcpi_unacked > 0, facts.tcpi_retransmits,
          std::chrono::milliseconds(facts.tcpi_last_data_recv)};
}

bool is_held_back(Stream& stream) {
  const auto bytes = facts_of<std::array<std::byte, kUnsentBytesAt>>(stream);
  std::uint64_t bytes_per_second = 0;
  std::memcpy(&bytes_per_second, &bytes[kPacingRateAt], sizeof bytes_per_second);
  if (bytes_per_second > 0 && bytes_per_second < kSlowBytesPerSecond) return true;
  return delivery_on(stream).is_pending &&
         std::chrono::microseconds(facts_of(stream).tcpi_rto) >= kSlowResend;
}

void reset_on_close(Stream& stream) {
  const linger none{.l_onoff = 1, .l_linger = 0};
  setsockopt(stream.socket(), SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

std::uint16_t local_port(Stream& stream) {
  Tcp::endpoint address;
  socklen_t size = address.capacity();
  TARN_CHECK(getsockname(stream.socket(), address.data(), &size) == 0);
  return address.port();
}

bool peer_is_loopback(Stream& stream) {
  Tcp::endpoint address;
  socklen_t size = address.capacity();
  return getpeername(stream.socket(), address.data(), &size) == 0 &&
         address.address().is_loopback();
}

}  // namespace tarn::net
