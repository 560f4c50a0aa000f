// Two groups on three simulated nodes, and a client that sends the protocol's messages by hand.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "blocks/samples.hpp"
#include "simworld/world.hpp"
#include "store/blobs/service.hpp"
#include "store/blocks/elements.hpp"
#include "store/blocks/service.hpp"
#include "store/replication/host.hpp"

namespace tarn::blocks {

// Node 0 leads kHome, and node 1 leads kOther.
inline std::vector<NodeId> replicas_of(GroupId group) {
  const std::uint32_t first = number(group);
  if (first > number(kOther)) return {};
  return {NodeId{first}, NodeId{first + 1}, NodeId{(first + 2) % 3}};
}

struct TestNode {
  TestNode(NodeId self, sim::Process& process, sim::Disk& disk, const ServiceOptions& options)
      : blobs(self, process, disk, [this](GroupId group) { return host->members(group); }),
        host(replication::make_host(
            self, process, disk,
            [this](GroupId group) { return blocks->make_state_machine(group); },
            {.snapshot_after_bytes = 4096, .segment_bytes = 16384})) {
    TARN_CHECK(blobs.start().ok());
    blocks.emplace(self, process, *host, blobs, replicas_of, options);
    for (const GroupId group : {kHome, kOther}) host->bootstrap(group, replicas_of(group));
    host->start([](const Result<Nothing>& started) { TARN_CHECK(started.ok()); });
  }

  blobs::Service blobs;
  std::unique_ptr<replication::Host> host;
  std::optional<Service> blocks;
};

class ServiceTest : public testing::Test {
 protected:
  using Values = std::array<Bits, 16>;
  template <class T>
  using Pending = std::shared_ptr<std::optional<Result<T>>>;

  void SetUp() override {
    for (std::uint32_t node = 0; node < nodes.size(); ++node) {
      disks_.at(node) = &world.add_disk();
      start(node);
    }
    renew_forever();
    world.run_for(std::chrono::seconds(5));
  }

  void start(std::uint32_t node) {
    sim::Process& process = world.start_node(NodeId{node});
    nodes.at(node) = &process.make<TestNode>(NodeId{node}, process, *disks_.at(node), options);
  }
  void crash(std::uint32_t node) {
    world.node(NodeId{node})->crash();
    disks_.at(node)->lose_power();
  }

  template <class Message>
  Pending<typename Message::Reply> send(const Message& message) {
    auto reply = std::make_shared<std::optional<Result<typename Message::Reply>>>();
    router.call(message, [reply](auto result) { *reply = std::move(result); });
    return reply;
  }
  template <class T>
  Result<T> wait(const Pending<T>& reply) {
    world.run_until([&] { return reply->has_value(); }, std::chrono::seconds(60));
    return reply->value_or(fault(Code::kLimit, "no reply came"));
  }
  template <class Message>
  Code code_of(const Message& message) {
    return wait(send(message)).code();
  }
  template <class Message>
  typename Message::Reply ask(const Message& message) {
    const auto reply = wait(send(message));
    EXPECT_TRUE(reply.ok()) << reply.status().message;
    return reply.ok() ? *reply : typename Message::Reply{};
  }
  template <class Message>
  Result<typename Message::Reply> ask_node(std::uint32_t node, const Message& message) {
    return world.await<typename Message::Reply>(
        [&](auto done) { net::call(client, {NodeId{node}}, message, {}, done); });
  }

  static Element get(GroupId group, BlockNumber block, std::uint32_t offset = 0) {
    return {group, {}, 0, op(ElementOp::Kind::kRead, block, 0, offset)};
  }
  static Values counting_from(Bits first) {
    Values values{};
    std::iota(values.begin(), values.end(), first);
    return values;
  }

  void upload(const BlobId& blob, const Values& values) {
    const Buffer encoded = codec::encode(kShape, std::as_bytes(std::span(values)));
    const blobs::Upload upload{{kHome, blob}, blobs::Blob::of(encoded)};
    ASSERT_TRUE(ask_node(0, upload).ok());
  }
  void replace(const CallId& id, BlockNumber block, const Values& values) {
    upload({id}, values);
    ask(CommitAlone{kHome, part(id, replacing(block, {id}))});
  }
  Result<Values> read(std::uint32_t node, LogIndex at, BlockNumber block, bool for_backup = false) {
    const auto reply = ask_node(node, Read{kHome, at, kArray, {{block}}, for_backup});
    if (!reply.ok()) return reply.status();
    const BlockContents& contents = reply->at(0);
    Values values{};
    const auto bytes = std::as_writable_bytes(std::span(values));
    if (!contents.encoded.empty()) {
      EXPECT_TRUE(codec::decode(kShape, contents.encoded.bytes(), bytes).ok());
    }
    apply_patch(contents.patch, kShape.type, bytes);
    return values;
  }
  std::uint64_t blobs_on(std::uint32_t node) { return nodes.at(node)->blobs.status().blobs_held; }

  ServiceOptions options{.fold_after = 8};
  sim::World world{1};
  sim::Process& client = world.start_client();
  Router& router = client.make<Router>(client, replicas_of, std::chrono::seconds(20));
  std::array<TestNode*, 3> nodes{};
  Renew leases;

 private:
  void renew_forever() {
    for (const NodeId node : replicas_of(kHome)) {
      net::call(client, {node}, leases, {}, [](const Result<Nothing>&) {});
    }
    client.after(kRenewInterval, [this] { renew_forever(); });
  }

  std::array<sim::Disk*, 3> disks_{};
};

}  // namespace tarn::blocks
