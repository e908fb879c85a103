#pragma once

#include <cxxabi.h>

#include "base/error.h"

namespace rwal {

/// Returns the `Result` of `function`, which calls the engine's `method`. An exception becomes kIoError.
template <typename Function>
auto call_engine(std::string_view method, const Function& function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kIoError, "{} threw an exception: {}", method, exception.what());
  } catch (const abi::__forced_unwind&) {
    throw;  // `pthread_cancel`.
  } catch (...) {
    return make_error(ErrorCode::kIoError, "{} threw an exception that is no std::exception", method);
  }
}

}  // namespace rwal
