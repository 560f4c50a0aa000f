#include "store/blocks/receipts.hpp"

#include <gtest/gtest.h>

#include "store/blocks/backups.hpp"

namespace tarn::blocks {
namespace {

constexpr ArrayId kHolder{7};

ReceiptKey operators_key(const std::string& name) {
  return Receipts::key_of(private_name(name, "")).value_or(ReceiptKey{});
}

TEST(Receipts, TellApartNamesThatHaveOneChecksum) {
  const ReceiptKey saved = operators_key("bdlemeljkbjballh");
  const ReceiptKey other = operators_key("nabhkmgmplpljgog");
  ASSERT_EQ(saved.checksum, other.checksum);
  Receipts receipts;
  receipts.add(kHolder, saved);
  EXPECT_TRUE(receipts.has(kHolder, saved));
  EXPECT_FALSE(receipts.has(kHolder, other));
}

TEST(Receipts, OfFormat5AreFoundByTheirChecksums) {
  const ReceiptKey key = operators_key("day 1");
  wire::Reader reader(wire::encode_flat(key.checksum));
  reader.set_format(5);
  ReceiptKey stored;
  reader.get(stored);
  ASSERT_TRUE(reader.ok());
  Receipts receipts;
  receipts.add(kHolder, stored);
  EXPECT_TRUE(receipts.has(kHolder, key));
  EXPECT_FALSE(receipts.has(kHolder, operators_key("day 2")));
}

}  // namespace
}  // namespace tarn::blocks
