#include "java_values.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <memory>
#include <numeric>
#include <stdexcept>

namespace rwal::java {
namespace {

Runtime loaded_runtime;

jclass find_class(JNIEnv* env, const char* name) {
  return static_cast<jclass>(env->NewGlobalRef(check_result(env, env->FindClass(name))));
}

void load_runtime(JavaVM* machine, JNIEnv* env) {
  jclass native_class = find_class(env, "rwal/Native");
  jclass adapter_class = find_class(env, "rwal/EngineAdapter");
  const auto find_static = [&](const char* name, const char* signature) {
    return check_result(env, env->GetStaticMethodID(native_class, name, signature));
  };
  const auto find_callback = [&](const char* name, const char* signature) {
    return check_result(env, env->GetMethodID(adapter_class, name, signature));
  };
  loaded_runtime = {
      .machine = machine,
      .native_class = native_class,
      .object_class = find_class(env, "java/lang/Object"),
      .memory_error_class = find_class(env, "java/lang/OutOfMemoryError"),
      .encode_text = find_static("encodeText", "(Ljava/lang/String;)[B"),
      .decode_text = find_static("decodeText", "([B)Ljava/lang/String;"),
      .throw_error = find_static("throwError", "(ILjava/lang/String;)V"),
      .create_position = find_static("createPosition", "(JJ)Ljava/lang/Object;"),
      .create_confirmation = find_static("createConfirmation", "(JJ)Ljava/lang/Object;"),
      .create_failure =
          find_static("createFailure", "(Ljava/lang/String;ILjava/lang/String;)Ljava/lang/Object;"),
      .create_instance =
          find_static("createInstance", "(Ljava/lang/String;Ljava/lang/String;J)Ljava/lang/Object;"),
      .create_log_info =
          find_static("createLogInfo", "(Ljava/lang/String;J[Ljava/lang/Object;)Ljava/lang/Object;"),
      .create_commits = find_static("createCommits", "(J[J[I[B)Ljava/lang/Object;"),
      .add_consumer = find_static("addConsumer", "(Ljava/util/Map;Ljava/lang/String;JJ)V"),
      .load_checkpoint = find_callback("loadCheckpoint", "([J)J"),
      .apply_commits = find_callback("applyCommits", "(Ljava/util/List;)J"),
      .save_checkpoint = find_callback("saveCheckpoint", "(JJ)J"),
      .report_warning = find_callback("reportWarning", "(Ljava/lang/String;)V")};
}

std::string copy_bytes(JNIEnv* env, jbyteArray source, size_t size) {
  std::string bytes(size, '\0');
  env->GetByteArrayRegion(source, 0, static_cast<jsize>(bytes.size()),
                          reinterpret_cast<jbyte*>(bytes.data()));
  return bytes;
}

}  // namespace

const Runtime& get_runtime() { return loaded_runtime; }

void check_error(JNIEnv* env, rwal_error* error) {
  if (error == nullptr) return;
  const std::unique_ptr<rwal_error, void (*)(rwal_error*)> owner(error, rwal_free_error);
  env->CallStaticVoidMethod(loaded_runtime.native_class, loaded_runtime.throw_error,
                            static_cast<jint>(error->status), decode_text(env, error->message));
  throw PendingException();
}

std::string encode_text(JNIEnv* env, jobject text) {
  auto* const encoded = static_cast<jbyteArray>(create_object(env, loaded_runtime.encode_text, text));
  std::string bytes = copy_bytes(env, encoded, env->GetArrayLength(encoded));
  env->DeleteLocalRef(encoded);
  return bytes;
}

jobject decode_text(JNIEnv* env, const char* text) {
  if (text == nullptr) return nullptr;
  const auto size = static_cast<jsize>(std::strlen(text));
  jbyteArray bytes = check_result(env, env->NewByteArray(size));
  env->SetByteArrayRegion(bytes, 0, size, reinterpret_cast<const jbyte*>(text));
  jobject decoded = create_object(env, loaded_runtime.decode_text, bytes);
  env->DeleteLocalRef(bytes);
  return decoded;
}

jobject create_commits(JNIEnv* env, jlong log_id, std::span<const rwal_commit> commits,
                       std::span<const int64_t> times) {
  std::vector<jlong> headers;
  std::vector<jint> offsets{0};
  size_t byte_count = 0;
  for (size_t index = 0; index < commits.size(); ++index) {
    const rwal_commit& commit = commits[index];
    headers.insert(headers.end(), {static_cast<jlong>(commit.lsn), times.empty() ? 0 : times[index],
                                   static_cast<jlong>(commit.record_count)});
    for (const rwal_record& record : std::span(commit.records, commit.record_count))
      offsets.push_back(static_cast<jint>(byte_count += record.size));
  }
  if (byte_count > std::numeric_limits<jint>::max()) throw std::length_error("the commits exceed 2 GiB");
  jlongArray header_array = check_result(env, env->NewLongArray(static_cast<jsize>(headers.size())));
  env->SetLongArrayRegion(header_array, 0, static_cast<jsize>(headers.size()), headers.data());
  jintArray offset_array = check_result(env, env->NewIntArray(static_cast<jsize>(offsets.size())));
  env->SetIntArrayRegion(offset_array, 0, static_cast<jsize>(offsets.size()), offsets.data());
  jbyteArray data = check_result(env, env->NewByteArray(offsets.back()));
  char* const output = static_cast<char*>(env->GetPrimitiveArrayCritical(data, nullptr));
  if (output == nullptr) throw PendingException();
  char* next_byte = output;
  for (const rwal_commit& commit : commits) {
    for (const rwal_record& record : std::span(commit.records, commit.record_count))
      next_byte = std::copy_n(record.data, record.size, next_byte);
  }
  env->ReleasePrimitiveArrayCritical(data, output, 0);
  return create_object(env, loaded_runtime.create_commits, log_id, header_array, offset_array, data);
}

OptionList::OptionList(JNIEnv* env, jobjectArray pairs) {
  const auto copy_element = [&](jsize index) {
    jobject element = env->GetObjectArrayElement(pairs, index);
    texts_.push_front(encode_text(env, element));
    env->DeleteLocalRef(element);
    return texts_.front().c_str();
  };
  for (jsize index = 0; index < env->GetArrayLength(pairs); index += 2)
    options_.push_back({copy_element(index), copy_element(index + 1)});
}

PackedRecords::PackedRecords(JNIEnv* env, jbyteArray source_data, jintArray source_sizes) {
  std::vector<jint> narrow_sizes(env->GetArrayLength(source_sizes));
  env->GetIntArrayRegion(source_sizes, 0, static_cast<jsize>(narrow_sizes.size()), narrow_sizes.data());
  sizes.assign(narrow_sizes.begin(), narrow_sizes.end());
  data = copy_bytes(env, source_data, std::reduce(sizes.begin(), sizes.end()));
}

}  // namespace rwal::java

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM* vm, void* /*reserved*/) {
  JNIEnv* env = nullptr;
  if (vm->GetEnv(reinterpret_cast<void**>(&env), JNI_VERSION_10) != JNI_OK) return JNI_ERR;
  try {
    rwal::java::load_runtime(vm, env);
  } catch (const rwal::java::PendingException&) {
    return JNI_ERR;
  }
  return JNI_VERSION_10;
}
