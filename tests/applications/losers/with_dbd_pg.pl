# If DBD::Pg finds the transaction failed when it frees a statement, it rolls back and begins another.
use DBI;
$| = 1;
my $db = DBI->connect('dbi:Pg:', undef, undef, {RaiseError => 1, PrintError => 0, AutoCommit => 0});
sub take_seat {
    my @statements = map { $db->prepare('UPDATE seat SET buyer = ?') } 1 .. 2;
    # A statement is prepared on the server when it runs for the second time.
    $_->execute('ann') for @statements, @statements;
    print "ready\n";
    <STDIN>;
}
print eval { take_seat(); $db->do('INSERT INTO booking VALUES (1)'); $db->commit } ? 'confirmed' : $db->state, "\n";
$db->disconnect;
