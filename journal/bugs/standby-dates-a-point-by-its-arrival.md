# A standby dated some points by their arrival

Outside testing found it. A point's number is usually its time. A last point's is not, and nor are those after the source's clock has been ahead. The standby then used its own snapshot's time, and so claimed writes that it lacked.

A point now carries its source's time, and from format 5 on the standby's mark keeps that. If either is missing and the number is no time, the standby says that it does not know. A last point counts as having all writes only while the store shows its term as the source's latest, and a forced promotion always prints its point's time.

Test: `a_standby_dates_a_point_by_when_it_was_taken_although_its_number_is_no_time`.
