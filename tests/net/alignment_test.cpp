#include "base/buffer_pool.hpp"

#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

TEST(BufferPool, APayloadsLargestPieceArrivesAtTheStartOfAPage) {
  TestCluster cluster(3);
  std::uintptr_t address = 1;
  cluster.nodes[1]->serve(kEcho, [&](const Caller&, const Buffer& bytes, const Responder& respond) {
    address = reinterpret_cast<std::uintptr_t>(bytes.data()) + 5;
    respond(Payload{});
  });
  Request request = text_request(node_address(1), kEcho, "hello");
  request.payload.push_back(Buffer::adopt(std::string(100'000, 'x')));
  ASSERT_TRUE(cluster.call(*cluster.nodes[0], request).ok());
  EXPECT_EQ(address % kPageBytes, 0);
}

}  // namespace
}  // namespace tarn::net
