// Usage: client_memory_limit CONFIG_PATH FREE_MIB COMMIT_COUNT. Uses only the C API. Lets its data grow by
// FREE_MIB, and reads until a call fails or it has COMMIT_COUNT commits. Prints the last status.
#include <rwal/rwal.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>

static rlim_t get_data_bytes() {
  std::ifstream status_file("/proc/self/status");
  for (std::string word; status_file >> word && word != "VmData:";) {
  }
  rlim_t data_kib = 0;
  status_file >> data_kib;
  return data_kib << 10U;
}

int main(int, char** argv) {
  const rwal_client_options options = {.config_path = argv[1]};
  rwal_client* client = nullptr;
  if (rwal_connect_client(&options, RWAL_DEFAULT_TIMEOUT_NS, &client) != RWAL_OK) return 2;
  const rlim_t limit_bytes = get_data_bytes() + (std::stoul(argv[2]) << 20U);
  const rlimit limit{limit_bytes, limit_bytes};
  rwal_reader* reader = nullptr;
  if (setrlimit(RLIMIT_DATA, &limit) != 0 || rwal_open_reader(client, 1, nullptr, &reader) != RWAL_OK)
    return 2;
  rwal_status status = RWAL_OK;
  for (size_t total_count = 0; status == RWAL_OK && total_count < std::stoul(argv[3]);) {
    usleep(300000);
    const rwal_commit* commits = nullptr;
    size_t commit_count = 0;
    status = rwal_read_commits(reader, RWAL_DEFAULT_TIMEOUT_NS, &commits, &commit_count);
    total_count += commit_count;
  }
  std::puts(rwal_get_status_name(status));
  std::fflush(stdout);
  _exit(0);
}
