// Usage: client_callback_calls CONFIG_PATH CALL. Makes CALL in an outcome callback, and exits with 0 if it
// returns.
#include <rwal/client.h>
#include <rwal/rwal.h>

#include <array>
#include <cstdlib>
#include <future>
#include <string_view>

namespace {

std::promise<void> callback_returned;

void close_queue_in_callback(const char* config_path) {
  const rwal_client_options options = {.config_path = config_path};
  rwal_client* client = nullptr;
  rwal_writer* writer = nullptr;
  rwal_completion_queue* queue = nullptr;
  if (rwal_connect_client(&options, RWAL_DEFAULT_TIMEOUT_NS, &client) != RWAL_OK ||
      rwal_open_writer(client, nullptr, RWAL_DEFAULT_TIMEOUT_NS, &writer) != RWAL_OK ||
      rwal_open_completion_queue(&queue) != RWAL_OK)
    std::_Exit(2);
  static const std::pair context(writer, queue);
  const rwal_record record = {"bet", 3};
  const auto close_queue = [](void*, const rwal_outcome*) {
    const size_t record_size = 3;
    rwal_submit_packed_commit(context.first, "bet", &record_size, 1, RWAL_DEFAULT_TIMEOUT_NS, context.second,
                              0);
    rwal_close_completion_queue(context.second);
    callback_returned.set_value();
  };
  rwal_submit_commit(writer, &record, 1, RWAL_DEFAULT_TIMEOUT_NS, close_queue, nullptr);
}

}  // namespace

int main(int, char** argv) {
  const std::string_view call = argv[2];
  auto client = rwal::Client::connect(rwal::load_client_options(argv[1]).value());
  if (!client) return 2;
  auto writer = client->open_writer().value();
  if (call == "rwal_close_completion_queue") {
    close_queue_in_callback(argv[1]);
  } else {
    const std::array<rwal::Record, 1> records{"bet"};
    writer.submit_commit(records, rwal::kDefaultTimeout, [&](const rwal::Outcome&) {
      if (call == "is_checkpoint_requested") std::ignore = client->is_checkpoint_requested();
      if (call == "list_lagging_consumers") std::ignore = client->list_lagging_consumers();
      callback_returned.set_value();
    });
  }
  const auto status = callback_returned.get_future().wait_for(std::chrono::seconds(10));
  std::_Exit(status == std::future_status::ready ? 0 : 3);
}
