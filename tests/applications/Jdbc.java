// PostgreSQL's JDBC driver.
//
//     Jdbc work URL URL    puts it through its paces against two members
//     Jdbc run URL SQL     runs one statement on whichever host of the URL can write

import java.io.StringReader;
import java.sql.*;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.PGConnection;

public class Jdbc {
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("run")) {
            connect(arguments[1]).createStatement().execute(arguments[2]);
        } else {
            work(connect(arguments[1]), connect(arguments[2]));
        }
        System.out.println("ok");
    }

    /** Takes postgresql://user:password@hosts/database. */
    static Connection connect(String url) throws SQLException {
        String[] parts = url.split("//", 2)[1].split("[:@]", 3);
        Properties properties = new Properties();
        properties.put("user", parts[0]);
        properties.put("password", parts[1]);
        properties.put("targetServerType", "primary");
        properties.put("options", "-c interlock.consistency=synchronized");
        return DriverManager.getConnection("jdbc:postgresql://" + parts[2], properties);
    }

    static void work(Connection ann, Connection bob) throws Exception {
        ann.createStatement().execute("CREATE TABLE jdbc (id serial PRIMARY KEY, n int)");

        // From the fifth use on, the statement is named and its results are binary.
        PreparedStatement insert =
                ann.prepareStatement("INSERT INTO jdbc (n) VALUES (?)", new String[] {"id"});
        for (int n = 0; n < 10; n++) {
            insert.setInt(1, n);
            expect(1, insert.executeUpdate());
            ResultSet keys = insert.getGeneratedKeys();
            keys.next();
            expect((long) n, number(bob, "SELECT n FROM jdbc WHERE id = " + keys.getInt(1)));
            expect((long) keys.getInt(1), number(ann, "SELECT lastval()"));
        }

        ann.setAutoCommit(false);
        for (int n = 10; n < 1000; n++) {
            insert.setInt(1, n);
            insert.addBatch();
        }
        expect(990, insert.executeBatch().length);
        Savepoint savepoint = ann.setSavepoint();
        ann.createStatement().execute("DELETE FROM jdbc");
        ann.rollback(savepoint);
        ann.unwrap(PGConnection.class).getCopyAPI()
                .copyIn("COPY jdbc (n) FROM STDIN", new StringReader("1000\n1001\n"));
        ann.commit();

        // A portal that is read a part at a time.
        bob.setAutoCommit(false);
        bob.setReadOnly(true);
        Statement scan = bob.createStatement();
        scan.setFetchSize(100);
        int rows = 0;
        for (ResultSet all = scan.executeQuery("TABLE jdbc"); all.next(); ) rows++;
        expect(1002, rows);
        bob.commit();
        bob.setReadOnly(false);
        bob.setAutoCommit(true);

        // Pools ask for the default level by name.
        ann.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        expect(0L, number(ann, "SELECT min(n) FROM jdbc"));
        bob.createStatement().execute("UPDATE jdbc SET n = -2 WHERE n = 0");
        expect("40001", failure(() -> ann.createStatement().execute("UPDATE jdbc SET n = -1 WHERE n <= 0")));
        ann.rollback();
        expect(-2L, number(ann, "SELECT min(n) FROM jdbc"));
        ann.commit();

        Statement slow = bob.createStatement();
        slow.setQueryTimeout(1);
        expect("57014", failure(() -> slow.execute("SELECT pg_sleep(3600)")));
        expect(true, bob.isValid(0));
        expect(true, bob.getMetaData().getPrimaryKeys(null, "public", "jdbc").next());
    }

    interface Action {
        void run() throws SQLException;
    }

    static String failure(Action action) {
        try {
            action.run();
            return "no error";
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }

    static long number(Connection connection, String query) throws SQLException {
        ResultSet result = connection.createStatement().executeQuery(query);
        result.next();
        return result.getLong(1);
    }

    static void expect(Object wanted, Object got) {
        if (!Objects.equals(wanted, got)) throw new AssertionError(got + " is not " + wanted);
    }
}
