#include "engine/runtime/engine_call.h"

#include <gtest/gtest.h>

#include "support/error_code.h"

namespace rwal {
namespace {

TEST(EngineCallTest, ReportsAnExceptionOfAnyType) {
  struct EngineException {};
  const auto result = call_engine("apply_commit", []() -> Result<void> { throw EngineException{}; });
  EXPECT_EQ(get_error_code(result), ErrorCode::kIoError);
}

}  // namespace
}  // namespace rwal
