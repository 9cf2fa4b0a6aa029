# Changed tests: the audit's hostile gateway

It had not failed for this. A tester noticed that it had become empty in part.

| Test | Why it was wrong | What is stricter now |
| --- | --- | --- |
| *audit* `hostile_gateway` | Its control messages had version 1, so nodes had refused them unread ever since that version was raised. | They have the present version. The tester's copy with that change passed twice, with over 4,000 messages answered instead of 477. |
