#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/list_command.h"
#include "cli/listing.h"

namespace rwal {
namespace {

nlohmann::ordered_json encode_writer(const WriterName& writer, const std::vector<ClientStatus>& clients) {
  const auto match = std::ranges::find_if(clients, [&](const ClientStatus& client) {
    return std::ranges::count(client.writer_names, writer.name) > 0;
  });
  const bool is_connected = match != clients.end();
  const ClientStatus holder = is_connected ? *match : ClientStatus{};
  return {{"writer", writer.name},
          {"writer_id", fmt::format("{:016x}", writer.writer_id)},
          {"connected", is_connected},
          {"address", encode_optional_text(holder.address)},
          {"certificate_name", encode_optional_text(holder.identity.value_or(Identity{}).name)}};
}

class ListWritersCommand : public ListCommand {
 public:
  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(AdminClient admin, connect_admin_client(connection_));
    const Duration timeout = connection_.get_timeout();
    RWAL_ASSIGN_OR_RETURN(const auto writers, extract_response<std::vector<WriterName>>(
                                                  admin.call_primary(ListWriters{}, timeout)));
    RWAL_ASSIGN_OR_RETURN(const auto clients, extract_response<std::vector<ClientStatus>>(
                                                  admin.call_primary(ListClients{}, timeout)));
    auto rows = nlohmann::ordered_json::array();
    for (const WriterName& writer : writers) rows.push_back(encode_writer(writer, clients));
    fmt::print("{}", format_listing(rows, prints_json_, "No writer names.\n"));
    return ExitStatus::kSuccess;
  }
};

class RemoveWriterCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --writer old-engine");
    connection_.declare_options(options);
    options.add_option("--writer", record_.name, "Writer name to remove")
        .set_value_name("NAME")
        .set_required();
  }

  Result<ExitStatus> run() override {
    return request_change(connection_, record_, fmt::format("removed writer {:?}", record_.name));
  }

 private:
  ConnectionOptions connection_;
  WriterRemovalRecord record_;
};

const CommandRegistration kWriterCommand("writer", "List or remove writer names");
const CommandRegistration kWriterListCommand("writer list", "List each writer name with its holder",
                                             make_command<ListWritersCommand>);
const CommandRegistration kWriterRemoveCommand("writer remove",
                                               "Remove a writer name, which fences its holder",
                                               make_command<RemoveWriterCommand>);

}  // namespace
}  // namespace rwal
