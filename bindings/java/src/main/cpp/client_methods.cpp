// The native methods for clusters, clients, writers and readers.

#include <poll.h>

#include <array>
#include <memory>

#include "java_values.h"
#include "rwal_Native.h"

// The declarations in rwal_Native.h, which javac generates, give these functions C linkage.
// NOLINTBEGIN(readability-identifier-naming,readability-named-parameter): JNI prescribes the names and
// parameters.

using namespace rwal::java;  // NOLINT(google-build-using-namespace)

namespace {

/// `create_element` may create a few local references.
template <typename Element>
jobjectArray create_array(JNIEnv* env, std::span<const Element> elements, const auto& create_element) {
  const auto count = static_cast<jsize>(elements.size());
  jobjectArray array = check_result(env, env->NewObjectArray(count, get_runtime().object_class, nullptr));
  for (jsize index = 0; index < count; ++index) {
    if (env->PushLocalFrame(8) != JNI_OK) throw PendingException();
    env->SetObjectArrayElement(array, index, create_element(elements[index]));
    env->PopLocalFrame(nullptr);
  }
  return array;
}

jobject create_instance(JNIEnv* env, const rwal_active_instance& active) {
  return create_object(env, get_runtime().create_instance, decode_text(env, std::data(active.instance)),
                       decode_text(env, std::data(active.address)), active.takeover_id);
}

}  // namespace

jlong Java_rwal_Native_connectCluster(JNIEnv* env, jclass, jobjectArray options, jlong timeout) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    return get_output<rwal_cluster*>(env, rwal_connect_cluster, nullptr, list.get_data(), list.get_count(),
                                     timeout);
  });
}

void Java_rwal_Native_closeCluster(JNIEnv*, jclass, jlong cluster) {
  rwal_close_cluster(to_pointer<rwal_cluster>(cluster));
}

jlong Java_rwal_Native_openLog(JNIEnv* env, jclass, jlong cluster, jstring log_name, jlong timeout) {
  return call_guarded(env, [&] {
    return get_output<rwal_client*>(env, rwal_open_log, to_pointer<rwal_cluster>(cluster),
                                    encode_text(env, log_name).c_str(), timeout);
  });
}

jlong Java_rwal_Native_createLog(JNIEnv* env, jclass, jlong cluster, jstring log_name, jobjectArray options,
                                 jlong timeout) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    return get_output<rwal_client*>(env, rwal_create_log, to_pointer<rwal_cluster>(cluster),
                                    encode_text(env, log_name).c_str(), list.get_data(), list.get_count(),
                                    timeout);
  });
}

jobjectArray Java_rwal_Native_listLogs(JNIEnv* env, jclass, jlong cluster, jlong timeout) {
  return call_guarded(env, [&] {
    rwal_log_list* list = nullptr;
    check_error(env, rwal_list_logs(to_pointer<rwal_cluster>(cluster), timeout, &list));
    const std::unique_ptr<rwal_log_list, void (*)(rwal_log_list*)> owner(list, rwal_free_log_list);
    return create_array(env, std::span(list->logs, list->log_count), [&](const rwal_log_info& log) {
      jobjectArray replicas = create_array(env, std::span(log.replicas, log.replica_count),
                                           [&](const char* node) { return decode_text(env, node); });
      return create_object(env, get_runtime().create_log_info, decode_text(env, log.log_name), log.log_id,
                           replicas);
    });
  });
}

jlong Java_rwal_Native_connectClient(JNIEnv* env, jclass, jobjectArray options, jlong timeout) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    return get_output<rwal_client*>(env, rwal_connect_client_r, nullptr, list.get_data(), list.get_count(),
                                    timeout);
  });
}

void Java_rwal_Native_closeClient(JNIEnv*, jclass, jlong client) {
  rwal_close_client(to_pointer<rwal_client>(client));
}

jlong Java_rwal_Native_getLogId(JNIEnv* env, jclass, jlong client, jlong timeout) {
  return call_guarded(env, [&] {
    return get_output<uint64_t>(env, rwal_get_log_id_r, to_pointer<rwal_client>(client), timeout);
  });
}

jlong Java_rwal_Native_getCommitLsn(JNIEnv* env, jclass, jlong client, jlong timeout) {
  return call_guarded(env, [&] {
    return get_output<uint64_t>(env, rwal_get_commit_lsn_r, to_pointer<rwal_client>(client), timeout);
  });
}

void Java_rwal_Native_checkPosition(JNIEnv* env, jclass, jlong client, jlong log_id, jlong lsn,
                                    jlong timeout) {
  return call_guarded(env, [&] {
    check_error(env,
                rwal_check_position_r(to_pointer<rwal_client>(client), to_position(log_id, lsn), timeout));
  });
}

jobject Java_rwal_Native_resolveCommit(JNIEnv* env, jclass, jlong client, jstring commit_id,
                                       jlong commit_log_id, jlong log_id, jlong timeout) {
  return call_guarded(env, [&] {
    rwal_resolution resolution{};
    check_error(env,
                rwal_resolve_commit_r(to_pointer<rwal_client>(client), encode_text(env, commit_id).c_str(),
                                      commit_log_id, timeout, &resolution));
    if (resolution.kind == RWAL_CONFIRMED)
      return create_object(env, get_runtime().create_confirmation, log_id, resolution.lsn);
    const std::unique_ptr<rwal_error, void (*)(rwal_error*)> reason(resolution.reason, rwal_free_error);
    return create_object(env, get_runtime().create_failure,
                         resolution.kind == RWAL_UNKNOWN ? commit_id : nullptr,
                         static_cast<jint>(reason->status), decode_text(env, reason->message));
  });
}

void Java_rwal_Native_advanceCheckpoint(JNIEnv* env, jclass, jlong client, jstring consumer, jlong log_id,
                                        jlong lsn, jlong timeout) {
  return call_guarded(env, [&] {
    rwal_released_range released{};
    check_error(env,
                rwal_advance_checkpoint_r(to_pointer<rwal_client>(client), encode_text(env, consumer).c_str(),
                                          to_position(log_id, lsn), timeout, &released));
  });
}

void Java_rwal_Native_submitCheckpoint(JNIEnv* env, jclass, jlong client, jstring consumer, jlong log_id,
                                       jlong lsn, jlong timeout, jlong queue, jlong tag) {
  return call_guarded(env, [&] {
    rwal_submit_checkpoint(to_pointer<rwal_client>(client), encode_text(env, consumer).c_str(),
                           to_position(log_id, lsn), timeout, to_pointer<rwal_completion_queue>(queue), tag);
  });
}

void Java_rwal_Native_removeConsumer(JNIEnv* env, jclass, jlong client, jstring consumer, jlong timeout) {
  return call_guarded(env, [&] {
    check_error(env, rwal_remove_consumer_r(to_pointer<rwal_client>(client),
                                            encode_text(env, consumer).c_str(), timeout));
  });
}

void Java_rwal_Native_listConsumers(JNIEnv* env, jclass, jlong client, jlong log_id, jlong timeout,
                                    jobject output) {
  return call_guarded(env, [&] {
    std::vector<rwal_consumer> consumers;
    size_t count = 64;
    while (count > consumers.size()) {
      consumers.resize(count);
      check_error(env, rwal_copy_consumers_r(to_pointer<rwal_client>(client), timeout, consumers.data(),
                                             consumers.size(), &count));
    }
    for (const rwal_consumer& consumer : std::span(consumers).first(count)) {
      jobject name = decode_text(env, std::data(consumer.name));
      env->CallStaticVoidMethod(get_runtime().native_class, get_runtime().add_consumer, output, name, log_id,
                                consumer.lsn);
      check_exception(env);
      env->DeleteLocalRef(name);
    }
  });
}

jboolean Java_rwal_Native_isCheckpointRequested(JNIEnv*, jclass, jlong client) {
  return static_cast<jboolean>(rwal_is_checkpoint_requested(to_pointer<rwal_client>(client)));
}

jobject Java_rwal_Native_getActiveInstance(JNIEnv* env, jclass, jlong client, jstring engine, jlong timeout) {
  return call_guarded(env, [&] {
    rwal_active_instance active{};
    check_error(env, rwal_get_active_instance_r(to_pointer<rwal_client>(client),
                                                encode_text(env, engine).c_str(), timeout, &active));
    return create_instance(env, active);
  });
}

jobject Java_rwal_Native_waitForInstanceChange(JNIEnv* env, jclass, jlong client, jstring engine,
                                               jstring instance, jstring address, jlong takeover_id,
                                               jlong timeout) {
  return call_guarded(env, [&] {
    rwal_active_instance active{.takeover_id = static_cast<uint64_t>(takeover_id)};
    encode_text(env, instance).copy(std::data(active.instance), RWAL_NAME_SIZE - 1);
    encode_text(env, address).copy(std::data(active.address), RWAL_NAME_SIZE - 1);
    check_error(env,
                rwal_wait_for_instance_change_r(to_pointer<rwal_client>(client),
                                                encode_text(env, engine).c_str(), &active, timeout, &active));
    return create_instance(env, active);
  });
}

jlong Java_rwal_Native_openWriter(JNIEnv* env, jclass, jlong client, jobjectArray options, jlong timeout) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    return get_output<rwal_writer*>(env, rwal_open_writer_r, to_pointer<rwal_client>(client), list.get_data(),
                                    list.get_count(), timeout);
  });
}

void Java_rwal_Native_closeWriter(JNIEnv*, jclass, jlong writer) {
  rwal_close_writer(to_pointer<rwal_writer>(writer));
}

jlong Java_rwal_Native_getStartLsn(JNIEnv*, jclass, jlong writer) {
  return static_cast<jlong>(rwal_get_start_lsn(to_pointer<rwal_writer>(writer)));
}

jboolean Java_rwal_Native_trySubmitCommit(JNIEnv* env, jclass, jlong writer, jbyteArray data, jintArray sizes,
                                          jlong timeout, jlong queue, jlong tag) {
  return call_guarded(env, [&] {
    const PackedRecords packed(env, data, sizes);
    return static_cast<jboolean>(rwal_try_submit_packed_commit(
        to_pointer<rwal_writer>(writer), packed.data.data(), packed.sizes.data(), packed.sizes.size(),
        timeout, 0, to_pointer<rwal_completion_queue>(queue), tag));
  });
}

jlong Java_rwal_Native_resetWriter(JNIEnv* env, jclass, jlong writer, jlong timeout) {
  return call_guarded(env, [&] {
    return get_output<uint64_t>(env, rwal_reset_writer_r, to_pointer<rwal_writer>(writer), timeout);
  });
}

void Java_rwal_Native_advanceWriterCheckpoint(JNIEnv* env, jclass, jlong writer, jstring consumer,
                                              jlong log_id, jlong lsn, jlong timeout) {
  return call_guarded(env, [&] {
    check_error(env, rwal_advance_writer_checkpoint_r(to_pointer<rwal_writer>(writer),
                                                      encode_text(env, consumer).c_str(),
                                                      to_position(log_id, lsn), timeout));
  });
}

jlong Java_rwal_Native_openReader(JNIEnv* env, jclass, jlong client, jlongArray after, jobjectArray options) {
  return call_guarded(env, [&] {
    const OptionList list(env, options);
    std::array<jlong, 2> fields{};
    if (after != nullptr) env->GetLongArrayRegion(after, 0, 2, fields.data());
    const rwal_position position = to_position(fields[0], fields[1]);
    return get_output<rwal_reader*>(env, rwal_open_reader_r, to_pointer<rwal_client>(client),
                                    after == nullptr ? nullptr : &position, list.get_data(),
                                    list.get_count());
  });
}

void Java_rwal_Native_closeReader(JNIEnv*, jclass, jlong reader) {
  rwal_close_reader(to_pointer<rwal_reader>(reader));
}

jobject Java_rwal_Native_readCommits(JNIEnv* env, jclass, jlong reader, jlong log_id, jlong timeout) {
  return call_guarded(env, [&] {
    const rwal_commit* commits = nullptr;
    size_t count = 0;
    check_error(env, rwal_read_commits_r(to_pointer<rwal_reader>(reader), timeout, &commits, &count));
    return create_commits(env, log_id, {commits, count},
                          {rwal_get_commit_times(to_pointer<rwal_reader>(reader)), count});
  });
}

jboolean Java_rwal_Native_isReaderFinished(JNIEnv*, jclass, jlong reader) {
  return static_cast<jboolean>(rwal_is_reader_finished(to_pointer<rwal_reader>(reader)));
}

jlong Java_rwal_Native_openCompletionQueue(JNIEnv* env, jclass) {
  return call_guarded(env,
                      [&] { return get_output<rwal_completion_queue*>(env, rwal_open_completion_queue_r); });
}

jlongArray Java_rwal_Native_waitForCompletions(JNIEnv* env, jclass, jlong queue) {
  return call_guarded(env, [&] {
    pollfd descriptor{.fd = rwal_get_completion_fd(to_pointer<rwal_completion_queue>(queue)),
                      .events = POLLIN};
    poll(&descriptor, 1, -1);  // After a signal the result is empty.
    const rwal_completion* completions = nullptr;
    const size_t count = rwal_take_completions(to_pointer<rwal_completion_queue>(queue), &completions);
    std::vector<jlong> entries;
    entries.reserve(3 * count);
    for (const auto& [tag, outcome] : std::span(completions, count)) {
      entries.insert(entries.end(), {static_cast<jlong>(tag), static_cast<jlong>(outcome.lsn),
                                     outcome.kind == RWAL_CONFIRMED ? 0 : std::bit_cast<jlong>(&outcome)});
    }
    jlongArray array = check_result(env, env->NewLongArray(static_cast<jsize>(entries.size())));
    env->SetLongArrayRegion(array, 0, static_cast<jsize>(entries.size()), entries.data());
    return array;
  });
}

jobject Java_rwal_Native_convertFailure(JNIEnv* env, jclass, jlong outcome) {
  return call_guarded(env, [&] {
    const rwal_outcome& failure = *to_pointer<rwal_outcome>(outcome);
    return create_object(env, get_runtime().create_failure, decode_text(env, failure.commit_id),
                         static_cast<jint>(failure.reason), decode_text(env, failure.message));
  });
}

// NOLINTEND(readability-identifier-naming,readability-named-parameter)
