// Seeded mutations of real requests and real files, which must never end a node or lose a write.
#include <cstdlib>

#include "fuzz/mutate.hpp"
#include "store/every_request.hpp"

namespace tarn::store {
namespace {

using fuzz::mutate;

class Mutations : public EveryRequest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { found({0, 1, 2}); }

  void scramble_a_file(sim::Disk& disk) {
    const std::vector<std::string> names = *disk.list("");
    const auto file = *disk.open(names[random.below(names.size())], {});
    std::string bytes(*file->size(), '\0');
    ASSERT_THAT(file->read(0, std::as_writable_bytes(std::span(bytes))), IsOk());
    const std::size_t page = random.below(bytes.size() / storage::kPageSize + 1);
    std::string tail = bytes.substr(page * storage::kPageSize);
    mutate(tail, random);
    ASSERT_THAT(file->truncate(page * storage::kPageSize), IsOk());
    ASSERT_THAT(file->write(page * storage::kPageSize, std::as_bytes(std::span(tail))), IsOk());
    ASSERT_THAT(file->sync(), IsOk());
  }

  sim::Random random{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(Mutations, OfRequestsEndNoNodeThenOrWhenItsLogIsReplayed) {
  const Caller caller = connect();
  const std::vector<net::Request> samples = record_every_request(caller);

  for (int sent = 0; sent < 1000; ++sent) {
    net::Request request = samples[random.below(samples.size())];
    std::string bytes(flatten(request.payload).text());
    for (auto left = 1 + random.below(4); left > 0; --left) mutate(bytes, random);
    request.payload = {Buffer::adopt(std::move(bytes))};
    caller.process.call(std::move(request), {}, [](const Result<Buffer>&) {});
    world.run_for(5ms);
  }
  world.run_for(20s);
  for (const catalog::Member& member : first.members) crash(member.id);
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(10s);

  const Caller later = connect("bob");
  for (int skipped = 0; skipped < 2; ++skipped) create(later, "unused " + std::to_string(skipped));
  use(later, create(later, "a new array"));
}

TEST_P(Mutations, OfOneNodesFilesLoseNothing) {
  const Caller caller = connect();
  const ArrayId array = create(caller, "a");
  use(caller, array);
  constexpr NodeId kVictim{0};
  for (blocks::Bits round = 0; round < 20; ++round) {
    ASSERT_THAT(fill(caller, array, kFirst, round), IsOk());
    crash(kVictim);
    scramble_a_file(disk(kVictim));
    start_node(kVictim);
    world.run_for(3s);
    ASSERT_THAT(get(caller, array, kFirst), Gives(round));
    ASSERT_THAT(get(caller, array, kSecond), Gives(9));
  }
}

int seeds() {
  const char* wanted = std::getenv("TARN_SEEDS");
  return wanted == nullptr ? 8 : std::stoi(wanted);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Mutations, testing::Range(0, seeds()));

}  // namespace
}  // namespace tarn::store
