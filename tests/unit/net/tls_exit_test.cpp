#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <latch>
#include <thread>

#include "net/tls.h"
#include "pki/certificates.h"
#include "pki/openssl_guard.h"
#include "support/temporary_directory.h"

namespace rwal {
namespace {

TlsContext create_node_context() {
  const TemporaryDirectory directory;
  EXPECT_TRUE(create_authority(directory.get_path()));
  const TlsOptions files = issue_certificate(directory.get_path(), {"wallet", "node", "n1"}).value();
  return load_tls_context(files, std::nullopt).value();
}

/// Starts one handshake and continues another after OpenSSL's exit handler has run.
void exit_during_handshake() {
  static std::function<void()> continue_handshakes;
  std::ignore = std::atexit([] { continue_handshakes(); });
  const TlsContext context = create_node_context();
  TlsSession client(context, TlsSession::Side::kClient);
  TlsSession server(context, TlsSession::Side::kServer);
  continue_handshakes = [&] {
    const TlsSession late_client(context, TlsSession::Side::kClient);
    std::string buffer;
    std::string_view hello = client.encrypt({}, buffer);
    std::_Exit(late_client.has_output() || server.decrypt(hello, {}) ? EXIT_FAILURE : EXIT_SUCCESS);
  };
  std::exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

TEST(TlsDeathTest, HandshakeFailsWithoutCrashWhileProcessExits) {
  // This style executes a new process, in which OpenSSL is not initialized yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_during_handshake(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

TEST(TlsForkTest, ForkWaitsForThreadThatUsesOpenSsl) {
  std::latch guard_created(1);
  std::atomic<bool> is_in_use = true;
  const std::jthread thread([&] {
    const OpenSslGuard guard;
    guard_created.count_down();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    const OpenSslGuard nested_guard;
    is_in_use = false;
  });
  guard_created.wait();
  const pid_t child = fork();
  if (child == 0) execl(is_in_use ? "/bin/false" : "/bin/true", "child", nullptr);
  int wait_status = -1;
  waitpid(child, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
}

}  // namespace
}  // namespace rwal
