// The native methods and the callbacks of the engine host.

#include <array>

#include "java_values.h"
#include "rwal_Native.h"

// The declarations in rwal_Native.h, which javac generates, give these functions C linkage.
// NOLINTBEGIN(readability-identifier-naming,readability-named-parameter): JNI prescribes the names and
// parameters.

using namespace rwal::java;  // NOLINT(google-build-using-namespace)

namespace {

/// Keeps a thread of the host attached to the JVM until the thread ends.
class ThreadAttachment {
 public:
  ThreadAttachment() = default;
  ThreadAttachment(const ThreadAttachment&) = delete;
  ThreadAttachment& operator=(const ThreadAttachment&) = delete;
  ~ThreadAttachment() {
    if (is_attached_) get_runtime().machine->DetachCurrentThread();
  }

  /// Returns null if the JVM refuses the thread.
  JNIEnv* attach_thread() {
    void* env = nullptr;
    JavaVM& machine = *get_runtime().machine;
    if (machine.GetEnv(&env, JNI_VERSION_10) == JNI_EDETACHED)
      is_attached_ = machine.AttachCurrentThreadAsDaemon(&env, nullptr) == JNI_OK;
    return static_cast<JNIEnv*>(env);
  }

 private:
  bool is_attached_ = false;
};

thread_local ThreadAttachment thread_attachment;

/// `method` calls the `EngineAdapter` that `context` refers to, and returns its result.
template <typename Method>
rwal_error* call_adapter(uintptr_t context, const Method& method) noexcept {
  JNIEnv* const env = thread_attachment.attach_thread();
  if (env == nullptr)
    return rwal_create_error(RWAL_IO_ERROR, "cannot attach a thread of the host to the JVM");
  jlong error = 0;
  if (env->PushLocalFrame(16) == JNI_OK) {
    error = call_guarded(env, [&] { return method(env, std::bit_cast<jobject>(context)); });
    env->PopLocalFrame(nullptr);
  }
  if (env->ExceptionCheck() == JNI_FALSE) return to_pointer<rwal_error>(error);
  env->ExceptionDescribe();  // Also clears the exception.
  return rwal_create_error(RWAL_IO_ERROR, "the JVM failed to call the engine; see standard error");
}

rwal_error* load_checkpoint(uintptr_t context, rwal_position* position) {
  return call_adapter(context, [&](JNIEnv* env, jobject adapter) {
    jlongArray output = check_result(env, env->NewLongArray(2));
    const jlong error =
        check_result(env, env->CallLongMethod(adapter, get_runtime().load_checkpoint, output));
    std::array<jlong, 2> fields{};
    env->GetLongArrayRegion(output, 0, 2, fields.data());
    *position = to_position(fields[0], fields[1]);
    return error;
  });
}

rwal_error* apply_commits(uintptr_t context, uint64_t log_id, const rwal_commit* commits,
                          size_t commit_count) {
  return call_adapter(context, [&](JNIEnv* env, jobject adapter) {
    jobject list = create_commits(env, static_cast<jlong>(log_id), {commits, commit_count}, {});
    return env->CallLongMethod(adapter, get_runtime().apply_commits, list);
  });
}

rwal_error* save_checkpoint(uintptr_t context, rwal_position position) {
  return call_adapter(context, [&](JNIEnv* env, jobject adapter) {
    return env->CallLongMethod(adapter, get_runtime().save_checkpoint, position.log_id, position.lsn);
  });
}

void report_warning(uintptr_t context, const char* message) {
  rwal_free_error(call_adapter(context, [&](JNIEnv* env, jobject adapter) {
    env->CallVoidMethod(adapter, get_runtime().report_warning, decode_text(env, message));
    return jlong{0};
  }));
}

}  // namespace

jlong Java_rwal_Native_createError(JNIEnv* env, jclass, jint status, jstring message) {
  return call_guarded(env, [&] {
    return std::bit_cast<jlong>(
        rwal_create_error(static_cast<rwal_status>(status), encode_text(env, message).c_str()));
  });
}

jlong Java_rwal_Native_retainObject(JNIEnv* env, jclass, jobject object) {
  return std::bit_cast<jlong>(env->NewGlobalRef(object));
}

void Java_rwal_Native_releaseObject(JNIEnv* env, jclass, jlong reference) {
  env->DeleteGlobalRef(std::bit_cast<jobject>(reference));
}

jlong Java_rwal_Native_startEngineHost(JNIEnv* env, jclass, jlong client, jlong adapter,
                                       jobjectArray options) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    const rwal_engine engine{static_cast<uintptr_t>(adapter), load_checkpoint, apply_commits, save_checkpoint,
                             report_warning};
    return get_output<rwal_engine_host*>(env, rwal_start_engine_host, to_pointer<rwal_client>(client),
                                         &engine, list.get_data(), list.get_count());
  });
}

void Java_rwal_Native_stopEngineHost(JNIEnv* env, jclass, jlong host) {
  return call_guarded(env,
                      [&] { check_error(env, rwal_stop_engine_host(to_pointer<rwal_engine_host>(host))); });
}

void Java_rwal_Native_closeEngineHost(JNIEnv*, jclass, jlong host) {
  rwal_close_engine_host(to_pointer<rwal_engine_host>(host));
}

jboolean Java_rwal_Native_followLog(JNIEnv* env, jclass, jlong host, jlong timeout) {
  return call_guarded(env, [&] {
    bool is_active = false;
    check_error(env, rwal_follow_log(to_pointer<rwal_engine_host>(host), timeout, &is_active));
    return static_cast<jboolean>(is_active);
  });
}

void Java_rwal_Native_takeOver(JNIEnv* env, jclass, jlong host) {
  return call_guarded(env, [&] { check_error(env, rwal_take_over(to_pointer<rwal_engine_host>(host))); });
}

void Java_rwal_Native_keepActive(JNIEnv* env, jclass, jlong host, jlong timeout) {
  return call_guarded(
      env, [&] { check_error(env, rwal_keep_active(to_pointer<rwal_engine_host>(host), timeout)); });
}

void Java_rwal_Native_checkEngineActive(JNIEnv* env, jclass, jlong host) {
  return call_guarded(
      env, [&] { check_error(env, rwal_check_engine_active(to_pointer<rwal_engine_host>(host))); });
}

jobject Java_rwal_Native_getEnginePosition(JNIEnv* env, jclass, jlong host) {
  return call_guarded(env, [&] {
    const rwal_position position = rwal_get_engine_position(to_pointer<rwal_engine_host>(host));
    return create_object(env, get_runtime().create_position, position.log_id, position.lsn);
  });
}

void Java_rwal_Native_requestEngineCheckpoint(JNIEnv*, jclass, jlong host) {
  rwal_request_engine_checkpoint(to_pointer<rwal_engine_host>(host));
}

void Java_rwal_Native_submitEngineCommit(JNIEnv* env, jclass, jlong host, jbyteArray data, jintArray sizes,
                                         jlong queue, jlong tag) {
  return call_guarded(env, [&] {
    const PackedRecords packed(env, data, sizes);
    rwal_submit_engine_commit(to_pointer<rwal_engine_host>(host), packed.data.data(), packed.sizes.data(),
                              packed.sizes.size(), to_pointer<rwal_completion_queue>(queue), tag);
  });
}

void Java_rwal_Native_submitReadConfirmation(JNIEnv*, jclass, jlong host, jlong queue, jlong tag) {
  rwal_submit_read_confirmation(to_pointer<rwal_engine_host>(host), to_pointer<rwal_completion_queue>(queue),
                                tag);
}

// NOLINTEND(readability-identifier-naming,readability-named-parameter)
