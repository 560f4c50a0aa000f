// A client connects straight to each node that it calls.
#include "net/peers.hpp"
#include "net/sockets.hpp"

namespace tarn::net {
namespace {

class ClientEndpoint final : public EndpointAs<ClientTransport> {
 public:
  ClientEndpoint(EventLoop& loop, const Credentials& credentials)
      : EndpointAs(loop, credentials.self), peers_(loop, *this, credentials) {}

  void set_nodes(std::vector<config::Node> nodes) override { peers_.set_nodes(std::move(nodes)); }

 private:
  void route(CallNumber call, Envelope envelope) override {
    const auto link = peers_.link_to(envelope.request.to.node, envelope.request.lane);
    link.ok() ? transmit(**link, call, std::move(envelope)) : refuse(call, link.status());
  }

  std::string name_of(Address address) const override { return peers_.name_of(address); }

  Peers peers_;
};

}  // namespace

std::unique_ptr<ClientTransport> make_client_transport(EventLoop& loop,
                                                       const config::Cluster& cluster,
                                                       const config::ClientKey& key,
                                                       ConnectionOptions options) {
  const Caller self{.role = Caller::Role::kClient, .user = key.user, .client = loop.random() | 1U};
  auto client = std::make_unique<ClientEndpoint>(
      loop, Credentials{cluster.id, self, key.generation, key.secret, std::move(options)});
  client->set_nodes(cluster.nodes);
  return client;
}

}  // namespace tarn::net
