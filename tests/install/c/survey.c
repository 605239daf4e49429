/* Sends a survey, and then sends again what came back. */

#include <stdio.h>
#include <stdlib.h>

#include "messages.h"

static void check(tw_status status) {
  if (status == TW_OK) return;
  puts(tw_error());
  exit(1);
}

int main(int count, char** arguments) {
  const Survey_corners_item corners[] = {{true, 0.5, 20}, {false, -1, 30}};
  const int8_t grades[] = {Survey_grade_fair, Survey_grade_poor};
  const Survey_grades_item rows[] = {{grades, 2}, {NULL, 0}};
  Survey survey = {.grade = Survey_grade_poor,
                   .größe = {"groß", 5},
                   .corners = {corners, 2},
                   .grid = {{1, 2}, {3, 4}, {5, 6}},
                   .grades = {rows, 2},
                   .restrict_ = {true, {true, 2, 3}},
                   .restrict__ = {true, {"none", 4}}};
  const char* addresses[] = {arguments[count - 1], NULL};
  const char* outputs[] = {"echo.out", NULL};
  const tw_client_options connect = {
      .size = sizeof connect, .addresses = addresses, .identity = "tagwarden-data/keys/operator-admin.pem"};
  const tw_publisher_options publishing = {.size = sizeof publishing};
  const tw_subscription_options reading = {.size = sizeof reading, .ports = outputs, .type = Survey_type};
  tw_client* client;
  tw_publisher* publisher;
  tw_port* port;
  tw_subscription* echoes;
  check(tw_connect(&connect, &client));
  check(tw_publisher_open(client, &publishing, &publisher));
  check(tw_port_open(publisher, "surveys", Survey_type, &port));
  check(tw_subscribe(client, &reading, &echoes));
  check(tw_publish(port, &survey, sizeof survey, NULL, NULL));
  check(tw_next(echoes, TW_FOREVER, &survey, sizeof survey, NULL));
  check(tw_publish(port, &survey, sizeof survey, NULL, NULL));
  check(tw_publisher_flush(publisher));
  const echo_label_message label = survey.größe;
  puts(label.data);
  return 0;
}
