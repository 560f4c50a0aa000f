#include "store/catalog/former_names.hpp"

#include <gmock/gmock.h>

namespace tarn::catalog {
namespace {

TEST(FormerNames, OfOneArrayOutlastAnyRenamesOfOthers) {
  FormerNames names;
  names.add(ArrayId{1}, "before");
  for (std::uint64_t other = 2; other < 20'000; ++other)  // Over 16 MiB in all.
    names.add(ArrayId{other}, std::string(1000, 'x'));
  names.add(ArrayId{1}, std::string(1000, 'y'));
  EXPECT_THAT(names.of(ArrayId{1}), testing::ElementsAre("before", std::string(1000, 'y')));
}

}  // namespace
}  // namespace tarn::catalog
