#include "archive/upload/upload_budget.h"

#include <gtest/gtest.h>

#include <map>

namespace rwal {
namespace {

TEST(UploadBudgetTest, StartsRequestsInOrderWithinItsLimit) {
  const auto budget = std::make_shared<UploadBudget>(100);
  std::map<int, UploadBudget::Reservation> reservations;
  const auto reserve_bytes = [&](int number, uint64_t byte_count) {
    budget->reserve_bytes(byte_count, [&reservations, number](UploadBudget::Reservation reservation) {
      reservations[number] = std::move(reservation);
    });
  };
  reserve_bytes(1, 60);
  reserve_bytes(2, 40);
  reserve_bytes(3, 150);
  reserve_bytes(4, 1);
  EXPECT_EQ(reservations.size(), 2U);
  reservations[1].reset();
  EXPECT_EQ(reservations.size(), 2U);
  reservations[2].reset();
  EXPECT_EQ(reservations.size(), 3U);
  reservations[3].reset();
  EXPECT_TRUE(reservations.contains(4));
}

}  // namespace
}  // namespace rwal
