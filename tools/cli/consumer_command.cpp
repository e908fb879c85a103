#include "cli/admin_calls.h"
#include "cli/command.h"
#include "cli/json_output.h"
#include "cli/list_command.h"
#include "cli/text_output.h"

namespace rwal {
namespace {

class ListConsumersCommand : public PositionListCommand {
 public:
  Result<ExitStatus> run() override {
    RWAL_ASSIGN_OR_RETURN(Client client, connect_operator_client(connection_));
    const Duration timeout = connection_.get_timeout();
    RWAL_ASSIGN_OR_RETURN(auto consumers, client.list_consumers(timeout));
    RWAL_ASSIGN_OR_RETURN(auto status, AdminClient(client).get_primary_status(timeout));
    // Unlike those of a status, these positions are linearizable.
    status.consumers = std::move(consumers);
    fmt::print("{}", prints_json_ ? format_consumers_json(status, log_id_output_)
                                  : log_id_output_.format_heading(status.log_id) +
                                        format_consumers_table(status.consumers, status.consumer_owners));
    return ExitStatus::kSuccess;
  }
};

class RemoveConsumerCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --consumer audit");
    connection_.declare_options(options);
    options.add_option("--consumer", consumer_, "Consumer to remove").set_value_name("NAME").set_required();
  }

  Result<ExitStatus> run() override {
    return request_change(connection_, ConsumerRemovalRecord{consumer_},
                          fmt::format("removed consumer {:?}", consumer_));
  }

 private:
  ConnectionOptions connection_;
  std::string consumer_;
};

class AssignConsumerCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --consumer audit --certificate-name auditor");
    connection_.declare_options(options);
    options.add_option("--consumer", record_.consumer, "Consumer to assign")
        .set_value_name("NAME")
        .set_required();
    options
        .add_option("--certificate-name", record_.owner.certificate_name,
                    "Certificate name that may advance it")
        .set_value_name("NAME");
    options.add_option("--writer", record_.owner.writer_name, "Writer name whose holder may advance it")
        .set_value_name("NAME");
  }

  Result<ExitStatus> run() override {
    const bool has_owner = record_.owner != ConsumerOwner{};
    return request_change(connection_, record_,
                          fmt::format("assigned consumer {:?}{}", record_.consumer,
                                      has_owner ? "" : " to the next client that advances it"));
  }

 private:
  ConnectionOptions connection_;
  ConsumerOwnerRecord record_;
};

const CommandRegistration kConsumerCommand("consumer",
                                           "List, assign or remove consumers; `checkpoint` creates them");
const CommandRegistration kConsumerAssignCommand("consumer assign", "Set or clear the owner of a consumer",
                                                 make_command<AssignConsumerCommand>);
const CommandRegistration kConsumerListCommand("consumer list", "List each consumer with its position",
                                               make_command<ListConsumersCommand>);
const CommandRegistration kConsumerRemoveCommand("consumer remove",
                                                 "Remove a consumer, so that it no longer holds the log",
                                                 make_command<RemoveConsumerCommand>);

}  // namespace
}  // namespace rwal
