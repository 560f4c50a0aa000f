// The version that a replica keeps of a block whose blob it lacks.
#include <gmock/gmock.h>

#include "blocks/state_fixture.hpp"

namespace tarn::blocks {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LastWhole : public StateTest {
 protected:
  static BlobId blob(std::uint64_t number) { return {call(number), 0}; }
  static CommitAlone replacement(std::uint64_t number) {
    return {kHome, part(call(number), replacing(0, blob(number)))};
  }
  std::vector<std::optional<BlobId>> kept() {
    collect_everything();
    std::vector<std::optional<BlobId>> blobs;
    for (const Versions::Old& old : state.versions().last_whole()) blobs.push_back(old.blob);
    return blobs;
  }
};

TEST_F(LastWhole, IsKeptUntilTheCurrentBlobArrives) {
  references.absent = {blob(2), blob(3)};
  for (const int number : {1, 2, 3}) succeed(replacement(number));
  EXPECT_THAT(kept(), ElementsAre(blob(1)));
  EXPECT_THAT(references.held, ElementsAre(blob(1), blob(3)));
  EXPECT_FALSE(state.versions().at({kArray, 0}, 1));
  references.absent.clear();
  EXPECT_THAT(kept(), IsEmpty());
  EXPECT_THAT(references.held, ElementsAre(blob(3)));
}

TEST_F(LastWhole, MayArriveAfterItWasSuperseded) {
  references.absent = {blob(2), blob(3)};
  for (const int number : {1, 2, 3}) succeed(replacement(number));
  references.absent.erase(blob(2));
  EXPECT_THAT(kept(), ElementsAre(blob(2)));
  EXPECT_THAT(references.held, ElementsAre(blob(2), blob(3)));
}

TEST_F(LastWhole, IsTheBaseOfAFoldThatIsLacking) {
  succeed(replacement(1));
  succeed(put(call(2), 0, 5));
  references.absent = {blob(3)};
  succeed(Fold{kArray, 0, blob(1), state.applied(), blob(3)});
  EXPECT_THAT(kept(), ElementsAre(blob(1)));
  EXPECT_EQ(state.versions().last_whole().front().patch.size(), 1);
}

TEST_F(LastWhole, OutlivesASnapshotFromTheLeaderAndARestart) {
  CountedReferences all;
  GroupState leader(all, kFoldAfter);
  for (const int number : {1, 2}) leader.apply(number, replacement(number));
  succeed(replacement(1));
  references.absent = {blob(2)};
  EXPECT_THAT(*state.restore(2, leader.save()), testing::UnorderedElementsAre(blob(1), blob(2)));

  GroupState restarted(references, kFoldAfter);
  const Buffer saved = state.save([](ArrayId, LogIndex, LogIndex) { return false; });
  EXPECT_THAT(*restarted.restore(2, saved), testing::UnorderedElementsAre(blob(1), blob(2)));
  EXPECT_EQ(restarted.versions().last_whole().size(), 1);
}

TEST_F(LastWhole, GoesWithItsArray) {
  references.absent = {blob(2)};
  for (const int number : {1, 2}) succeed(replacement(number));
  succeed(DropArray{kHome, kArray});
  EXPECT_THAT(references.held, IsEmpty());
}

}  // namespace
}  // namespace tarn::blocks
