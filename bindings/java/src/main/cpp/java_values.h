#pragma once

#include <jni.h>

#include <bit>
#include <forward_list>
#include <new>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "rwal/rwal.h"

namespace rwal::java {

/// Unwinds to `call_guarded` while a Java exception is pending.
struct PendingException : std::exception {};

/// What `JNI_OnLoad` has looked up. A thread of the library could not find the classes itself.
struct Runtime {
  JavaVM* machine;
  jclass native_class, object_class, memory_error_class;
  jmethodID encode_text, decode_text, throw_error, create_position, create_confirmation, create_failure,
      create_instance, create_log_info, create_commits, add_consumer;
  jmethodID load_checkpoint, apply_commits, save_checkpoint, report_warning;
};

const Runtime& get_runtime();

inline void check_exception(JNIEnv* env) {
  if (env->ExceptionCheck() == JNI_TRUE) throw PendingException();
}

template <typename Value>
Value check_result(JNIEnv* env, Value value) {
  check_exception(env);
  return value;
}

/// Calls a static method of `Native`.
template <typename... Arguments>
jobject create_object(JNIEnv* env, jmethodID method, Arguments... arguments) {
  return check_result(env, env->CallStaticObjectMethod(get_runtime().native_class, method, arguments...));
}

/// Runs the body of a native method. No C++ exception unwinds into Java.
template <typename Function>
auto call_guarded(JNIEnv* env, const Function& function) noexcept {
  using Value = std::invoke_result_t<Function>;
  try {
    return function();
  } catch (const PendingException&) {
    return Value();
  } catch (const std::exception& exception) {
    env->ThrowNew(get_runtime().memory_error_class, exception.what());
    return Value();
  }
}

/// Frees `error` and throws it as an `RwalException`, unless it is null.
void check_error(JNIEnv* env, rwal_error* error);

/// Calls `function` with `arguments` and an output parameter, and returns that as a Java `long`.
template <typename Output, typename Function, typename... Arguments>
jlong get_output(JNIEnv* env, Function function, Arguments... arguments) {
  Output output{};
  check_error(env, function(arguments..., &output));
  return std::bit_cast<jlong>(output);
}

template <typename Object>
Object* to_pointer(jlong value) {
  return std::bit_cast<Object*>(value);
}

inline rwal_position to_position(jlong log_id, jlong lsn) {
  return {static_cast<uint64_t>(log_id), static_cast<uint64_t>(lsn)};
}

/// Returns standard UTF-8, which JNI's own functions do not.
std::string encode_text(JNIEnv* env, jobject text);
/// Returns null for null.
jobject decode_text(JNIEnv* env, const char* text);
/// `times` is empty, or has one element for each commit.
jobject create_commits(JNIEnv* env, jlong log_id, std::span<const rwal_commit> commits,
                       std::span<const int64_t> times);

/// The result of `NamedOptions.toArray`.
class OptionList {
 public:
  OptionList(JNIEnv* env, jobjectArray pairs);

  [[nodiscard]] const rwal_option* get_data() const { return options_.data(); }
  [[nodiscard]] size_t get_count() const { return options_.size(); }

 private:
  std::forward_list<std::string> texts_;
  std::vector<rwal_option> options_;
};

/// A native copy of `PackedRecords`, so that no call holds up the garbage collector.
struct PackedRecords {
  PackedRecords(JNIEnv* env, jbyteArray source_data, jintArray source_sizes);

  std::string data;
  std::vector<size_t> sizes;
};

}  // namespace rwal::java
