// What the first release stored opens whole. release/writer.cpp says what it wrote.
#include <bit>
#include <filesystem>
#include <fstream>
#include <limits>
#include <sstream>

#include "base/layout/layout.hpp"
#include "store/fixture.hpp"

namespace tarn::store {
namespace {

using blocks::Bits;

class Release : public StoreTest {
 protected:
  Release() {
    found({0, 0, 0}, [](NodeId node, sim::Disk& disk) {
      const auto folder = fmt::format("{}/node-{}/store", RELEASE_DATA, number(node));
      for (const auto& entry : std::filesystem::directory_iterator(folder)) {
        std::ostringstream contents;
        contents << std::ifstream(entry.path()).rdbuf();
        const auto file = *disk.open(entry.path().filename(), {.create = true});
        EXPECT_THAT(file->write(0, std::as_bytes(std::span(contents.view()))), IsOk());
        EXPECT_THAT(file->sync(), IsOk());
      }
    });
  }

  // `expected` gives the bits at each position, in row-major order.
  void expect_array(const Caller& caller, const std::string& name, Index size,
                    const std::function<Bits(Index)>& expected) {
    const auto array = run(caller, &Client::open, name);
    ASSERT_THAT(array, IsOk());
    const layout::Layout layout(array->layout);
    ASSERT_EQ(layout.size(), size);
    blocks::ElementOp read{.array = array->id, .shape = layout.block_shape(array->type)};
    for (read.block = 0; read.block < layout.block_count(); ++read.block) {
      for (read.offset = 0; read.offset < layout.block_elements(); ++read.offset) {
        const auto index = layout.index_of({read.block, read.offset});
        if (!layout.contains(index)) continue;
        ASSERT_THAT(run(caller, &Client::element, layout.group_of(read.block), read),
                    Gives(expected(layout.position_of(index))))
            << name << layout.text_of(index);
      }
    }
  }

  void expect_everything() {
    const Caller caller = connect("");
    expect_array(caller, "field", Index{48} * 64, [](Index at) {
      return std::bit_cast<Bits>(at == 5 ? -1.0 : 270 + static_cast<double>(at) / 7);
    });
    expect_array(caller, "gaps", Index{6} * 16 * 32, [](Index at) {
      return std::bit_cast<std::uint32_t>(at % 11 == 0 ? std::numeric_limits<float>::quiet_NaN()
                                                       : static_cast<float>(at) / 3);
    });
    expect_array(caller, "counts", 3000, [](Index at) {
      return at * at - 100 + (at == 7 ? 1000 : 0) + (at % 500 == 0 ? 5 : 0);
    });
    expect_array(caller, "noise", 2000,
                 [](Index at) { return (at * at * 2654435761 >> 13) % 256; });
    expect_array(caller, "zeros", 100, [](Index) { return 0; });
    EXPECT_EQ(run(caller, &Client::open, "field")->attributes.at("units"), "K");
    EXPECT_EQ(run(caller, &Client::list, "")->size(), 5);
    EXPECT_EQ(run(caller, &Client::use_of_name, "first")->use, blocks::NameUse::kApplied);
    EXPECT_EQ(run(caller, &Client::use_of_name, "second")->use, blocks::NameUse::kApplied);
    EXPECT_EQ(run(caller, &Client::use_of_name, "third")->use, blocks::NameUse::kFree);
  }
};

TEST_F(Release, ItsDataOpensWholeAndAgainAfterNewWrites) {
  expect_everything();

  const Caller caller = connect("");
  const ArrayId added = create(caller, "added");
  for (const GroupId group : {GroupId{0}, GroupId{3}})
    ASSERT_THAT(fill(caller, added, group, 1), IsOk());
  ASSERT_THAT(run(caller, &Client::remove, "added"), Gives(true));
  for (const catalog::Member& member : first.members) crash(member.id);
  disk(NodeId{1}).wipe();
  for (const catalog::Member& member : first.members) start_node(member.id);
  world.run_for(5s);
  expect_everything();
}

}  // namespace
}  // namespace tarn::store
