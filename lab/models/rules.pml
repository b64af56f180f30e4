/* The rules. Each is true unless the environment variable WITHOUT holds its number.
 * ./check reads this table: without the rule, that scene must break an assertion. */

byte without;

inline readWithout() {
  c_code { now.without = getenv("WITHOUT") ? atoi(getenv("WITHOUT")) : 0; }
}

/* Those from 50 to 59 are there so that the shard recovers. The others keep it safe. */
#define CHECKS_RECOVERY (without == 0 || without >= 50 && without < 60)

#define distrust_every_start          (without != 1)   /* fixed */
#define ask_all                       (without != 2)   /* fixed */
#define answer_covers_memory          (without != 3)   /* fixed */
#define vote_above_floor_term         (without != 4)   /* fixed */
#define vote_for_floor_log            (without != 5)   /* fixed */
#define follow_from_floor_term        (without != 6)   /* fixed */
#define confirm_from_floor_term       (without != 7)   /* fixed */
#define lost_majority_waits           (without != 8)   /* fixed */
#define lost_until_floor              (without != 9)   /* fixed */
#define recalled_log_must_exist       (without != 10)  /* fixed */
#define only_the_recipient_answers    (without != 11)  /* fixed */
#define lost_beside_doubted_waits     (without != 12)  /* fixed */
#define kept_disk_waits_too           (without != 13)  /* fixed */
#define told_floor_must_exist         (without != 14)  /* fixed */
#define one_old_disk_at_most          (without != 15)  /* fixed */
#define review_floor                  (without != 50)  /* fixed */
#define kept_disks_go_on              (without != 56)  /* fixed */

#define note_shows_old_disk           (without != 16)  /* notes */
#define note_keeps_the_floor          (without != 17)  /* notes */

#define answers_name_members          (without != 20)  /* move */
#define ask_learners                  (without != 21)  /* move */
#define learner_first                 (without != 22)  /* move */
#define name_uncommitted_members      (without != 23)  /* move */
#define tombstone                     (without != 24)  /* move */
#define confirm_with_old_voters_too   (without != 25)  /* move */
#define confirm_with_new_voters_too   (without != 26)  /* move */
#define confirm_with_voters_only      (without != 27)  /* move */
#define absent_confirms_nothing       (without != 28)  /* move */
#define delete_only_when_settled      (without != 54)  /* move */
#define settled_ends_asking           (without != 51)  /* move */
#define review_skips_idle_logs        (without != 52)  /* move */
#define pre_vote_for_strangers        (without != 53)  /* move */
#define own_log_ends_doubt            (without != 57)  /* move */

#define left_out_log_ends_no_doubt    (without != 33)  /* idle */

#define only_committed_settles        (without != 30)  /* leaving */
#define leaving_leader_serves_nothing (without != 31)  /* leaving */
#define idle_before_the_round         (without != 32)  /* leaving */
#define tombstone_has_a_mark          (without != 34)  /* leaving */

#define guard_when_founding_again     (without != 40)  /* split */
#define never_found_over_a_replica    (without != 41)  /* split */
#define note_lists_each_floor         (without != 49)  /* split */
#define first_founding_needs_no_guard (without != 55)  /* split */
#define never_held_needs_no_guard     (without != 59)  /* split */
#define list_begins_above_all_shards  (without != 60)  /* split */

#define conflicting_overrides_part    (without != 45)  /* override */
#define silent_stay_out               (without != 46)  /* override */
#define silent_are_not_heard          (without != 48)  /* override */
#define leap_beyond_listed_overrides  (without != 47)  /* override */

#define marks_hold_elections          (without != 35)  /* marks */
#define reviews_heed_marks            (without != 36)  /* marks */
#define wait_for_a_database           (without != 37)  /* marks */
#define mark_before_each_batch        (without != 38)  /* marks */
#define marks_name_their_reign        (without != 39)  /* marks */

#define idle_shards_mark              (without != 61)  /* silence */
#define silence_is_logged             (without != 62)  /* silence */
#define silence_is_kept_apart         (without != 63)  /* silence */
#define latest_disk_names_witnesses   (without != 64)  /* silence */
#define reviews_wait_too              (without != 65)  /* silence */
#define none_from_the_last_second     (without != 66)  /* silence */

#define suspended_must_be_heard       (without != 18)  /* copies */
#define suspension_ends_asking        (without != 58)  /* suspend */

#define messages_list_restarts        (without != 19)  /* five */
#define every_quorum_has_a_sound_one  (without != 29)  /* five */
#define only_one_is_left_out          (without != 42)  /* five */
#define all_but_one_kept_their_disks  (without != 43)  /* five */
#define one_old_disk_among_four       (without != 44)  /* five */
