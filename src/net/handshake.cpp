#include "net/handshake.hpp"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <asio/steady_timer.hpp>

#include "base/version/version.hpp"
#include "net/tcp.hpp"
#include "net/weakly.hpp"

namespace tarn::net {
namespace {

using config::Secret;

// Long, because a peer may be paused or starved; calls that can't wait fail by their patience.
constexpr Duration kHandshakeTime = std::chrono::seconds(30);
constexpr std::size_t kMaxMessageBytes = 500;
constexpr Duration kTrialCheckInterval = std::chrono::milliseconds(100);
constexpr int kTimeoutsToFailTrial = 2;

// Prefix, Greeting and Answer never change, so that any two versions can refuse each other clearly.
struct Prefix {
  std::array<char, 4> magic = {'T', 'A', 'R', 'N'};
  std::uint32_t size = 0;
};

struct Greeting {
  std::string version;
  Buffer hello;
  TARN_FIELDS(version, hello)
};

struct Answer {
  Status refusal;
  Secret nonce{};
  Secret proof{};
  TARN_FIELDS(refusal, nonce, proof)
};

struct Hello {
  std::uint64_t cluster = 0;
  NodeId to{};
  Caller from;
  std::uint32_t generation = 0;
  Lane lane{};
  bool encrypt = false;
  Secret nonce{};
  Shortcut shortcut;
  std::uint64_t home = 0;
  std::uint16_t trial_bytes = 0;  // Of the large packet that each end sends after the Proof.
  TARN_FIELDS(cluster, to, from, generation, lane, encrypt, nonce, shortcut, home, trial_bytes)
};

// Follows an Answer that is no refusal.
struct Welcome {
  std::uint64_t home = 0;
  TARN_FIELDS(home)
};

struct Proof {
  Secret proof{};
  TARN_FIELDS(proof)
};

// From the dialler, once a large packet has passed each way.
struct TrialPassed {
  std::uint16_t bytes = 0;
  TARN_FIELDS(bytes)
};

Secret make_nonce() {
  Secret nonce{};
  config::fill_random(nonce);
  return nonce;
}

bool same(const Secret& a, const Secret& b) {
  return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

struct SessionKeys {
  SessionKeys(const Secret& key, const Greeting& greeting, const Secret& listener_nonce) {
    const Buffer transcript = wire::encode_flat(std::tie(greeting, listener_nonce));
    listener_proof = config::derive(key, "listener proof", transcript.text());
    dialler_proof = config::derive(key, "dialler proof", transcript.text());
    tls = config::derive(key, "tls key", transcript.text());
  }

  Secret listener_proof{};
  Secret dialler_proof{};
  Secret tls{};
};

Status not_tarn() { return {Code::kUnreachable, "it does not speak Tarn's protocol"}; }

Status wrong_key() {
  return {Code::kInvalid, "wrong key; use the key file that was made for this cluster"};
}

bool must_encrypt(const Credentials& own, Stream& stream) {
  return own.options.encrypt_loopback || !peer_is_loopback(stream);
}

// Only what the key proves is kept from the hello.
Peer dialler_in(const Hello& hello) {
  const Caller& from = hello.from;
  if (from.role != Caller::Role::kNode) {
    return {.caller = {.role = Caller::Role::kClient, .user = from.user, .client = from.client},
            .generation = hello.generation,
            .lane = hello.lane,
            .name = "a client"};
  }
  return peer_at({from.address.node, hello.shortcut.program}, hello.shortcut.user, hello.lane);
}

Connection connection_for(Peer peer, Side side, const Hello& hello, const SessionKeys& keys) {
  return {.peer = std::move(peer),
          .side = side,
          .tls_key = hello.encrypt ? std::optional(keys.tls) : std::nullopt,
          .program = hello.shortcut.program};
}

// The steps that both ends take. It never reads beyond a message, so the stream can be handed on.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(EventLoop& loop, Done<Connection> done)
      : loop_(loop), timer_(loop.context()), done_(std::move(done)) {}
  virtual ~Exchange() = default;

 protected:
  EventLoop& loop() const { return loop_; }
  Stream& stream() { return *stream_; }
  virtual void report(Status cause) { done_(std::move(cause)); }

  void begin(std::unique_ptr<Stream> stream) {
    stream_ = std::move(stream);
    timer_.expires_after(kHandshakeTime);
    timer_.async_wait(weakly(weak_from_this(), [this](std::error_code was_replaced) {
      if (!was_replaced) give_up();
    }));
  }

  // Nothing fails while there is no stream.
  void swap_stream(std::unique_ptr<Stream>& other) { stream_.swap(other); }
  bool is_overdue() const { return timer_.expiry() <= asio::steady_timer::clock_type::now(); }
  void give_up() { fail({Code::kUnreachable, "it did not finish the handshake"}); }

  void fail(Status cause) {
    if (!stream_) return;
    stream_.reset();
    report(std::move(cause));
  }

  void succeed(Connection connection) {
    if (connection.program != ProgramId{}) tune_as_shortcut(*stream_);
    connection.stream = std::move(stream_);
    done_(std::move(connection));
  }

  // A new socket has room for these few bytes. If it has broken, the next read says so.
  template <class Message>
  void say(const Message& message) {
    const Buffer bytes = wire::encode_flat(message);
    Prefix prefix{.size = static_cast<std::uint32_t>(bytes.size())};
    std::array<iovec, 2> pieces{
        {{&prefix, sizeof prefix}, {const_cast<std::byte*>(bytes.data()), bytes.size()}}};
    std::ignore = stream_->write(pieces);
  }

  template <class Message>
  void expect(std::function<void(const Message&)> next) {
    fill({&prefix_, sizeof prefix_}, [this, next] {
      if (prefix_.magic != Prefix{}.magic || prefix_.size == 0 || prefix_.size > kMaxMessageBytes) {
        return fail(not_tarn());
      }
      fill({message_.data(), prefix_.size}, [this, next] {
        const auto message =
            wire::decode<Message>(Buffer::copy_of({message_.data(), prefix_.size}));
        message ? next(*message) : fail(not_tarn());
      });
    });
  }

  // The exchange fails if the packet keeps being lost.
  void send_trial(std::size_t bytes) {
    trial_.resize(bytes);
    iovec piece{trial_.data(), bytes};
    const auto sent = stream_->write({&piece, 1});
    watch_trial(sent.ok() && *sent == bytes);
  }

  void expect_trial(std::size_t bytes, Task next) {
    trial_.resize(bytes);
    fill({trial_.data(), bytes}, std::move(next));
  }

  void when_readable(Task next) {
    stream_->when_readable(weakly(weak_from_this(), [this, next = std::move(next)] {
      if (stream_) next();
    }));
  }

 private:
  void watch_trial(bool was_sent) {
    loop_.after(kTrialCheckInterval, weakly(weak_from_this(), [this, was_sent] {
                  if (!stream_) return;
                  if (was_sent && delivery_on(*stream_).timeouts < kTimeoutsToFailTrial)
                    return watch_trial(true);
                  reset_on_close(*stream_);
                  fail({Code::kUnreachable, "the link to it loses large packets"});
                }));
  }

  void fill(iovec room, Task next) {
    when_readable([this, room, next = std::move(next)]() mutable {
      const auto size = stream_->read({&room, 1});
      if (!size.ok()) return fail(size.status());
      if (*size == room.iov_len) return next();
      fill({static_cast<char*>(room.iov_base) + *size, room.iov_len - *size}, next);
    });
  }

  EventLoop& loop_;
  asio::steady_timer timer_;
  Done<Connection> done_;
  std::unique_ptr<Stream> stream_;
  Prefix prefix_;
  std::array<std::byte, kMaxMessageBytes> message_{};
  std::vector<std::byte> trial_;
};

class Dialling final : public Exchange {
 public:
  Dialling(EventLoop& loop, Credentials credentials, Done<Connection> done)
      : Exchange(loop, std::move(done)), credentials_(std::move(credentials)) {}

  // The control lane must work whatever becomes of large packets, and has few bytes to gain on.
  void start(const config::Node& node, Lane lane, Shortcut shortcut) {
    node_ = node;
    hello_ = {.cluster = credentials_.cluster,
              .to = node.id,
              .from = credentials_.self,
              .generation = credentials_.generation,
              .lane = lane,
              .shortcut = std::move(shortcut),
              .home = credentials_.home};
    connect(lane == Lane::kControl ? Packets::kOrdinary : Packets::kLarge);
  }

 private:
  // If the listener's packet is the one that is lost, this end sees only the connection break.
  void report(Status cause) override {
    if (!std::exchange(is_on_trial_, false)) return Exchange::report(std::move(cause));
    if (credentials_.self.role == Caller::Role::kNode)
      spdlog::warn("a connection to {} does without large packets: {}", describe(node_),
                   cause.message);
    fell_back_ = true;
    connect(Packets::kOrdinary);
  }

  void connect(Packets packets) {
    connector_ = connect_to(
        loop(), node_, packets,
        weakly(weak_from_this(), [this, packets](Result<std::unique_ptr<Stream>> stream) {
          if (!stream.ok()) return report(stream.status());
          begin(std::move(*stream));
          hello_.trial_bytes = packets == Packets::kLarge ? large_packet_bytes(this->stream()) : 0;
          greet();
        }));
  }

  void greet() {
    hello_.nonce = make_nonce();
    hello_.encrypt = must_encrypt(credentials_, stream());
    const Greeting greeting{credentials_.options.version, wire::encode_flat(hello_)};
    say(greeting);
    expect<Answer>([this, greeting](const Answer& answer) {
      const SessionKeys keys(credentials_.secret, greeting, answer.nonce);
      const bool is_proved = same(answer.proof, keys.listener_proof);
      if (answer.refusal.code == Code::kDenied)
        return fail({is_proved ? Code::kDenied : Code::kInvalid, answer.refusal.message,
                     answer.refusal.reason});
      if (!answer.refusal.ok()) return fail({Code::kUnreachable, answer.refusal.message});
      if (!is_proved) return fail(wrong_key());
      say(Proof{keys.dialler_proof});
      expect<Welcome>([this, keys](const Welcome& welcome) {
        if (hello_.trial_bytes == 0) return finish(keys, welcome);
        is_on_trial_ = true;
        send_trial(hello_.trial_bytes);
        expect_trial(hello_.trial_bytes, [this, keys, welcome] {
          say(TrialPassed{hello_.trial_bytes});
          finish(keys, welcome);
        });
      });
    });
  }

  void finish(const SessionKeys& keys, const Welcome& welcome) {
    if (hello_.lane == Lane::kSaves) tune_for_saves(stream());
    const auto& [program, user] = hello_.shortcut;
    Connection connection = connection_for(peer_at({hello_.to, program}, user, hello_.lane),
                                           Side::kDialler, hello_, keys);
    connection.home = welcome.home;
    connection.fell_back = fell_back_;
    succeed(std::move(connection));
  }

  Credentials credentials_;
  config::Node node_;
  bool is_on_trial_ = false;
  bool fell_back_ = false;
  Hello hello_;
  std::shared_ptr<void> connector_;
};

class Admitting final : public Exchange {
 public:
  Admitting(EventLoop& loop, Credentials credentials, Admission admission, Done<Connection> done)
      : Exchange(loop, std::move(done)),
        credentials_(std::move(credentials)),
        admission_(std::move(admission)) {}

  void start(std::unique_ptr<Stream> stream) {
    begin(std::move(stream));
    expect<Greeting>([this](const Greeting& greeting) { answer(greeting); });
  }

 private:
  void answer(const Greeting& greeting) {
    const auto key = examine(greeting);
    if (!key.ok()) {
      say(Answer{.refusal = key.status()});
      return fail(key.status());
    }
    const Secret nonce = make_nonce();
    const SessionKeys keys(*key, greeting, nonce);
    const Status valid = hello_.from.role == Caller::Role::kNode
                             ? Status{}
                             : admission_.check_key(hello_.from.user, hello_.generation);
    say(Answer{valid, nonce, keys.listener_proof});
    if (!valid.ok()) return fail(valid);
    say(Welcome{credentials_.home});
    expect<Proof>([this, keys](const Proof& reply) {
      if (!same(reply.proof, keys.dialler_proof)) return fail(wrong_key());
      if (hello_.trial_bytes == 0) return finish(keys);
      expect_trial(hello_.trial_bytes, [this, keys] {
        send_trial(hello_.trial_bytes);
        expect<TrialPassed>([this, keys](const TrialPassed&) { finish(keys); });
      });
    });
  }

  void finish(const SessionKeys& keys) {
    succeed(connection_for(dialler_in(hello_), Side::kListener, hello_, keys));
  }

  // The key that the dialler must hold, to be who it says it is.
  Result<Secret> examine(const Greeting& greeting) {
    const Credentials& own = credentials_;
    if (!version::agree(greeting.version, own.options.version)) {
      return fault(Code::kDenied,
                   "it runs Tarn {}, but the caller was built with Tarn {:.40}; rebuild the "
                   "program with the cluster's version",
                   own.options.version, greeting.version);
    }
    const auto hello = wire::decode<Hello>(greeting.hello);
    if (!hello) return not_tarn();
    const bool is_between_nodes =
        hello->from.role == Caller::Role::kNode && hello->shortcut.program == ProgramId{};
    if (hello->lane > (is_between_nodes ? Lane::kSaves : Lane::kBulk)) return not_tarn();
    hello_ = *hello;
    if (hello_.cluster != own.cluster) {
      return Status{Code::kDenied,
                    "it belongs to another cluster; check that cluster.toml is the right one"};
    }
    if (hello_.home != 0 && own.home != 0 && hello_.home != own.home) {
      return Status{Code::kDenied,
                    "it serves another copy of this cluster's folder; start this copy's own nodes "
                    "with `tarn up`, or use the cluster.toml and key in that one",
                    Reason::kOtherCopy};
    }
    if (hello_.to != own.self.address.node) {
      return fault(Code::kUnreachable, "node {} answers there; check cluster.toml",
                   number(own.self.address.node));
    }
    if (!hello_.encrypt && must_encrypt(own, stream())) {
      return Status{Code::kDenied, "it takes only encrypted connections"};
    }
    if (hello_.shortcut.program != ProgramId{} &&
        !admission_.grants_shortcut(hello_.shortcut.program, dialler_in(hello_).caller)) {
      return Status{Code::kUnreachable, "it has no shortcut to give"};
    }
    return hello_.from.role == Caller::Role::kNode ? own.secret : client_key();
  }

  Result<Secret> client_key() const {
    const auto key =
        config::make_client_key({credentials_.secret}, hello_.from.user, hello_.generation);
    if (!key.ok()) return Status{Code::kDenied, key.status().message};
    return key->secret;
  }

  Credentials credentials_;
  Admission admission_;
  Hello hello_;
};

class Securing final : public Exchange {
 public:
  using Exchange::Exchange;

  void start(std::unique_ptr<Stream> stream, Side side, const config::Secret& key) {
    stream->encrypt(side, key);
    begin(std::move(stream));
    shake_hands();
  }

 private:
  // The turn owns the stream meanwhile, as this object may be destroyed.
  void shake_hands() {
    if (!loop().has_movers()) return go_on(stream().shake_hands());
    struct Turn {
      std::unique_ptr<Stream> stream;
      Result<bool> finished = false;
    };
    const auto turn = std::make_shared<Turn>();
    swap_stream(turn->stream);
    loop().offload_to_mover([turn] { turn->finished = turn->stream->shake_hands(); },
                            weakly(weak_from_this(), [this, turn] {
                              swap_stream(turn->stream);
                              is_overdue() ? give_up() : go_on(turn->finished);
                            }));
  }

  void go_on(const Result<bool>& finished) {
    if (!finished.ok()) return fail(finished.status());
    *finished ? succeed({}) : when_readable([this] { shake_hands(); });
  }
};

}  // namespace

std::shared_ptr<void> dial(EventLoop& loop, const Credentials& credentials,
                           const config::Node& node, Lane lane, Shortcut shortcut,
                           Done<Connection> done) {
  auto dialling = std::make_shared<Dialling>(loop, credentials, std::move(done));
  dialling->start(node, lane, std::move(shortcut));
  return dialling;
}

std::shared_ptr<void> admit(EventLoop& loop, const Credentials& credentials, Admission admission,
                            std::unique_ptr<Stream> stream, Done<Connection> done) {
  auto admitting =
      std::make_shared<Admitting>(loop, credentials, std::move(admission), std::move(done));
  admitting->start(std::move(stream));
  return admitting;
}

void open_when_secure(EventLoop& loop, Link& link, Connection connection) {
  if (!connection.tls_key) return link.open(std::move(connection.stream));
  const auto securing = std::make_shared<Securing>(loop, [&link](Result<Connection> secured) {
    secured.ok() ? link.open(std::move(secured->stream)) : link.close(secured.status());
  });
  link.await(securing);
  securing->start(std::move(connection.stream), connection.side, *connection.tls_key);
}

}  // namespace tarn::net
