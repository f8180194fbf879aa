#include "engine/mode_s/address_table.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

TEST(AddressTable, FindsJustWhatWasAddedAsItGrows) {
  AddressTable<Address> table;
  for (Address address = 0; address < 6000; address += 2) {
    table.add(address, address + 7);
  }
  for (Address address = 0; address < 6000; address += 2) {
    ASSERT_NE(table.find(address), nullptr);
    EXPECT_EQ(*table.find(address), address + 7);
    EXPECT_EQ(table.find(address + 1), nullptr);
  }
  table.clear();
  EXPECT_EQ(table.find(0), nullptr);
}

}  // namespace
}  // namespace wam::engine
