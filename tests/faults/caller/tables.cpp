#include "faults/caller/tables.hpp"

#include <string>

namespace tarn::faults {
namespace {

constexpr const char* kReceipts = "faults/receipts";

std::string name_of(int table) { return "faults/table-" + std::to_string(table); }

}  // namespace

void Tables::create() {
  for (int table = 0; table < kTables; ++table) tarn::create<Value>(name_of(table), kTableDomain);
  tarn::create<Value>(kReceipts, kTableDomain);
}

Tables Tables::open() {
  Tables all{.receipts = tarn::open<Value, 2>(kReceipts)};
  for (int table = 0; table < kTables; ++table) {
    all.tables.at(table) = {table, tarn::open<Value, 2>(name_of(table))};
  }
  return all;
}

}  // namespace tarn::faults
