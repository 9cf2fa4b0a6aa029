# Late repeats

`a_late_repeat_that_does_not_name_its_first_position_is_not_applied_again` was an expected failure of the state, to which no such request gets any more.
`a_key_without_a_position_is_refused_since_its_late_repeat_could_not_be_recognised` replaces it, on real nodes.
