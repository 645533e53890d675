# binding-6: cancelling a send blocked the app while it waited for the lock

It has the cause and the fix of [binding-5](binding-5.md).
