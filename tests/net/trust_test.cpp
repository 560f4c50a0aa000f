// Who may connect and call, and what bad bytes do to a node.
#include <netinet/in.h>
#include <unistd.h>

#include <random>

#include "net/frame.hpp"
#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

// A socket through which the test writes bytes of its own choosing.
class RawSocket {
 public:
  explicit RawSocket(int socket) : socket_(socket) {}
  explicit RawSocket(const config::Node& node) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(node.port), {htonl(INADDR_LOOPBACK)}};
    TARN_CHECK(connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }
  RawSocket(const RawSocket&) = delete;
  ~RawSocket() { close(socket_); }

  void write(std::string_view bytes) const {
    send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  }
  void write(Header header, std::string_view payload = {}) const {
    if (!payload.empty()) header.payload_bytes = payload.size();
    write({reinterpret_cast<const char*>(&header), sizeof header});
    write(payload);
  }

  // Adds what has arrived to `received`. False once the other end has closed.
  bool read() {
    std::array<char, 4096> bytes{};
    const ssize_t size = recv(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (size > 0) received.append(bytes.data(), size);
    return size > 0 || (size < 0 && errno == EAGAIN);
  }

  std::string received;

 private:
  int socket_;
};

class TrustTest : public testing::Test {
 protected:
  Result<Buffer> echo(Transport& from) {
    return cluster.call(from, text_request(node_address(0), kEcho));
  }
  Result<Buffer> echo_with(const config::ClientKey& key, ConnectionOptions options = {}) {
    return echo(*make_client_transport(cluster.loop, cluster.config, key, std::move(options)));
  }
  void expect_still_serving() { EXPECT_EQ(text_of(echo(*cluster.client())), "hello"); }

  TestCluster cluster{3};
  config::ClientKey ada = *config::make_client_key(cluster.key, "ada", 0);
};

TEST_F(TrustTest, AWrongKeyIsRefused) {
  EXPECT_THAT(echo_with(*config::make_client_key(config::make_node_key(), "ada", 0)),
              FailsWith(Code::kDenied, "wrong key"));
  EXPECT_EQ(cluster.echoes, 0);
}

TEST_F(TrustTest, AKeyIsGoodOnlyForItsOwnUserAndGeneration) {
  EXPECT_TRUE(echo_with(ada).ok());
  EXPECT_THAT(echo_with({"bob", 0, ada.secret}), FailsWith(Code::kDenied, "wrong key"));
  EXPECT_THAT(echo_with({"", 0, ada.secret}), FailsWith(Code::kDenied, "wrong key"));
  EXPECT_THAT(echo_with({"ada", 1, ada.secret}), FailsWith(Code::kDenied, "wrong key"));
}

TEST_F(TrustTest, AClientsKeyDoesNotMakeANode) {
  cluster.nodes[1].reset();
  const auto other = make_node_transport(cluster.loop, cluster.config, NodeId{1}, {ada.secret});
  ASSERT_TRUE(other.ok());
  EXPECT_THAT(echo(**other), FailsWith(Code::kDenied, "wrong key"));
  EXPECT_THAT(cluster.call(*cluster.nodes[0], text_request(node_address(1), kEcho)),
              FailsWith(Code::kDenied, "wrong key"));
}

TEST_F(TrustTest, AnotherVersionIsRefused) {
  EXPECT_THAT(
      echo_with(ada, {.version = "0.0.1"}),
      FailsWith(Code::kDenied, fmt::format("runs Tarn {}, but the caller was built with Tarn 0.0.1",
                                           version::kProtocol)));
}

TEST_F(TrustTest, AnotherProtocolOfTheSameReleaseIsRefused) {
  EXPECT_THAT(echo_with(ada, {.version = TARN_VERSION "+000000000000"}),
              FailsWith(Code::kDenied, "built with Tarn " TARN_VERSION "+000000000000"));
}

TEST_F(TrustTest, ALaterFixWithTheSameProtocolIsAccepted) {
  std::string later = version::kProtocol;
  later.insert(later.find('+'), "9");
  EXPECT_TRUE(echo_with(ada, {.version = later}).ok());
}

TEST_F(TrustTest, AnotherClusterIsRefused) {
  ++cluster.config.id;
  EXPECT_THAT(echo_with(ada), FailsWith(Code::kDenied, "another cluster"));
}

TEST_F(TrustTest, AnotherNodeAtTheAddressIsNoticed) {
  cluster.config.nodes[0].port = cluster.config.nodes[1].port;
  EXPECT_THAT(echo_with(ada), FailsWith(Code::kUnreachable, "node 1 answers there"));
}

TEST(Trust, ANodeThatMustEncryptRefusesPlainConnections) {
  TestCluster cluster(3, {.encrypt_loopback = true});
  const auto client = make_client_transport(cluster.loop, cluster.config,
                                            *config::make_client_key(cluster.key, "", 0));
  EXPECT_THAT(cluster.call(*client, text_request(node_address(0), kEcho)),
              FailsWith(Code::kDenied, "only encrypted"));
}

TEST_F(TrustTest, RevokingAKeyEndsItsConnections) {
  const auto client = cluster.client("ada");
  const Answer pending = cluster.hold(*client, node_address(0));
  cluster.nodes[0]->set_key_check([](const std::string& user, std::uint32_t generation) {
    return user == "ada" && generation == 0 ? Status{Code::kDenied, "revoked"} : Status{};
  });
  EXPECT_EQ(cluster.await(pending).code(), Code::kUnreachable);
  EXPECT_THAT(echo(*client), FailsWith(Code::kDenied, "revoked"));
  EXPECT_TRUE(echo_with(*config::make_client_key(cluster.key, "ada", 1)).ok());
}

TEST_F(TrustTest, OnlyItsUserAndTheOperatorMayCallAWorker) {
  const auto worker = cluster.worker(0);
  const Request request = text_request(worker_address(0), kEcho);
  EXPECT_THAT(cluster.call(*cluster.client("bob"), request),
              FailsWith(Code::kDenied, "another user"));
  EXPECT_TRUE(cluster.call(*cluster.client("ada"), request).ok());
  EXPECT_TRUE(cluster.call(*cluster.client(), request).ok());
}

TEST_F(TrustTest, TheNodeAndNotTheWorkerSaysWhoCalls) {
  WorkerSockets sockets = cluster.attach(0);
  RawSocket control(sockets.control.release());
  control.write(request_header(1, {{.role = Caller::Role::kNode}, {node_address(1), kWhoCalls}}));
  cluster.run_until([&] { return control.read() && control.received.size() > sizeof(Header); });
  EXPECT_EQ(control.received.substr(sizeof(Header)),
            wire::encode_flat(Caller{Caller::Role::kWorker, "ada", worker_address(0)}).text());
}

TEST_F(TrustTest, OnlyTheCalledPeerCanAnswer) {
  WorkerSockets sockets = cluster.attach(0);
  const RawSocket control(sockets.control.release());
  const Answer answer = cluster.hold(*cluster.nodes[0], node_address(1));
  for (CallNumber call = 1; call < 9; ++call) {
    control.write({.kind = FrameKind::kReply, .call = call}, "stray");
  }
  cluster.run_for(milliseconds(20));
  cluster.held[0](Payload{Buffer::copy_of("real")});
  EXPECT_EQ(text_of(cluster.await(answer)), "real");
}

TEST_F(TrustTest, AMalformedFrameClosesItsConnection) {
  for (const Header& header :
       {Header{.payload_bytes = kMaxPayloadBytes + 1, .kind = FrameKind::kRequest},
        Header{.kind = FrameKind{}}, Header{.kind = static_cast<FrameKind>(9)}}) {
    WorkerSockets sockets = cluster.attach(0);
    RawSocket control(sockets.control.release());
    control.write(header);
    cluster.run_until([&] { return !control.read(); });
    EXPECT_THAT(cluster.call(*cluster.client(), text_request(worker_address(0), kEcho)),
                FailsWith(Code::kNoWorker, "malformed frame"));
  }
}

TEST_F(TrustTest, FramesWithRandomContentsDoNoHarm) {
  WorkerSockets sockets = cluster.attach(0);
  RawSocket control(sockets.control.release());
  std::mt19937_64 random(2);
  for (int count = 0; count < 2000; ++count) {
    std::string payload(random() % 100, '\0');
    for (char& byte : payload) byte = static_cast<char>(random() % 8 == 0 ? random() % 3 : 0);
    control.write({.kind = static_cast<FrameKind>(1 + random() % 3),
                   .detours = static_cast<std::uint8_t>(random()),
                   .method = static_cast<Method>(random() % 6),
                   .call = random() % 50,
                   .to_program = random() % 2 == 0 ? kProgram : ProgramId{},
                   .to_node = static_cast<NodeId>(random() % 4)},
                  payload);
    if (count % 20 == 0) cluster.run_for(milliseconds(1));
    ASSERT_TRUE(control.read());
  }
  expect_still_serving();
}

TEST_F(TrustTest, WhatIsNotAHandshakeIsTurnedAway) {
  using std::string_literals::operator""s;
  for (const std::string& bytes : {"GET / HTTP/1.1\r\n\r\n"s, "TARN\xff\xff\xff\x7f"s,
                                   "TARN\0\0\0\0"s, "TARN\x04\0\0\0junk"s}) {
    RawSocket stranger(cluster.config.nodes[0]);
    stranger.write(bytes);
    cluster.run_until([&] { return !stranger.read(); });
    EXPECT_EQ(stranger.received, "");
  }
  expect_still_serving();
}

TEST_F(TrustTest, ConnectionsThatSayNothingAreBoundedAndKeepNobodyOut) {
  std::vector<std::unique_ptr<RawSocket>> idlers;
  for (int count = 0; count < 300; ++count) {
    idlers.push_back(std::make_unique<RawSocket>(cluster.config.nodes[0]));
    if (count % 50 == 0) cluster.run_for(milliseconds(1));
  }
  expect_still_serving();
  EXPECT_FALSE(idlers.front()->read());
}

}  // namespace
}  // namespace tarn::net
